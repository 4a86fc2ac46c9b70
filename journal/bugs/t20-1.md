# t20-1: A torn write of a large command left the controllers without a leader

- **Found by:** a model tester.
- **Symptom:** After a power loss, two of three controllers lacked an unsynced page in the middle of an entry. Both counted as empty,
  and only `controller restore` helped.
- **Cause:** Only an entry without its first or last sector, and with no intact entry after it, counted as torn.
- **Fix:** An entry of the open segment with any zeroed sector is torn, if it follows the last command in `commit-history`. Without
  that file it is still damage.
- **Test:** `DamagedDirectoryTest.treatsZeroSectorAsTornWriteOnlyAfterStoredCommits` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** That file is up to 1 s old. A sector that was synced in that second and then zeroed counts like any other lost synced
  write, which the startup filter and the halt cover.
