# t20-4: nodes missed the controllers that joined during a halt

- **Found by:** A model tester, on real processes.
- **Symptom:** All three controllers were replaced during a halt. No node reached the new ones, so `node declare-lost`, which ends the halt, failed.
- **Cause:** Nodes learned controller addresses only from the chain table, which a halted leader does not send.
- **Fix:** `PollReply.Halted` has the addresses of the leader's group. A node adds them to its list, and keeps the others, because that leader may have another history. The next table replaces the list.
- **Test:** `RestoreTest.sendsControllerAddressesDuringAHalt` and `NodeServerTest.pollsControllerThatJoinsDuringAHalt`. Each failed without its half of the fix.
- **Rerun:** The tester's script passed, in one run.
- **Cost:** One more field in that reply. Nodes probe replaced controllers until the halt ends.
