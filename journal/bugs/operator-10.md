# operator-10: Controllers of different releases shared a group

- **Found by:** a model tester.
- **Symptom:** A new controller joined a group of 1.0.0, and its commands ended the others.
- **Cause:** Raft requests had no version, and the identity file had the old one.
- **Fix:** Requests carry a version in the field that earlier releases read as the group id, so each side refuses the other. A
  start raises the identity file to version 2.
- **Test:** `RpcFilterTest.refusesRequestsOfEarlierRelease` failed without the fix.
- **Rerun:** Its script passed in one run with 1.0.0, and in one with c7801336.
- **Cost:** Earlier releases refuse a directory that this one has opened.
