# A topic's settings stayed unsynced in a directory archive

- **Found by:** A model tester (tops-3), who killed an archiver at its sync and emulated the volume's power loss.
- **Symptom:** `archive restore` and `read --archive` failed with "settings/* is missing", after the log had been trimmed.
- **Cause:** The next archiver found the object, and did not sync it. The same held for `writers/`, `log-ids/` and a summary on which an expiry relies.
- **Fix:** Each is synced whoever has created it, as entry objects and histories are.
- **Test:** `ArchiveRootTest.syncsTheObjectsOutsideAHistoryThatAnotherArchiverHasCreated`. The sync of the summary has no test of its own.
- **Cost:** Syncs of clean directories in each job of log 0.
