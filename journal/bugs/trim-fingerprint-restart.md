# trim-fingerprint-restart: A restart ended the wait for the last trimmed entry's fingerprint

- **Found by:** the simulator, in seed 9119084.
- **Symptom:** A subscription ended with "cannot compare the entry before position", although the other member held that entry.
- **Cause:** The head had trimmed without the entry, and restarted before it got the fingerprint. The 10 s in which it refuses only temporarily
  were kept in memory.
- **Fix:** They begin again at a start, unless the checkpoint is of a format without fingerprints.
- **Test:** `TrimScenarioTest.awaitsFingerprintOfLastTrimmedEntryAfterRestart` failed without the fix.
- **Rerun:** On the commit on which the seed failed, it passes with the fix.
- **Cost:** If no holder has the fingerprint, as after a trim by an earlier release, a node answers reads of that one offset and searches for
  trimmed times with `NOT_SERVING` for 10 s after its start.
