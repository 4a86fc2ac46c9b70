# `restore --until` kept a group offset without its output

- **Found by:** a model tester of the fixes for 1.3.0.
- **Symptom:** With the output's head 300 ms ahead, the restored group was at 101 and the output had 91 entries.
- **Cause:** One time cut logs whose heads have different clocks.
- **Fix:** The checkpoints end at least 2 s, twice the tolerated skew, before the first omitted entry of any log.
- **Test:** `ArchiveRestoreTest.endsTheCheckpointsBeforeAnOmittedEntryDespiteClockSkew`.
- **Cost:** Readers of a busy cluster repeat up to 2 s more. A second search by time in each log.
