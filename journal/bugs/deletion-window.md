# deletion-window (open): the last copy is deleted just after all members have lost theirs

- **Found by:** A model tester of 1.2.0 (known-10).
- **Symptom:** A former member deletes its replica although every member has lost its disk since it confirmed its copy.
- **Cause:** A deletion follows messages that were sent earlier.
- **State:** No fix exists. The node receives the same messages whether the disks fail just before its deletion or just after it. A delay or a further round of confirmations only moves that moment, and keeps the space of a drained or full disk for longer.
- **Test:** `DeletionWindowScenarioTest` is expected to fail.
