# t4-2: after a torn write, a trim freed nothing on a full former member

- **Found by:** A model tester, on real processes. It broke the fix of storage-5.
- **Symptom:** The disk stayed full and the chain short.
- **Cause:** The replayed files stayed suspect until the node was a member again, which the full disk prevented.
- **Fix:** A trimmed replica outside its chain releases them once a complete, active member confirms its history. It still reports the torn suffix.
- **Test:** `TrimScenarioTest.releasesSuspectFilesOfFormerMemberWhoseDiskIsFull`. Seen to fail without the fix.
- **Rerun:** The script passed three times. Two further runs failed in their set-up: in one the node did not leave the chain, and the other, in which it did not report its start, is not traced.
- **Cost:** None known.
