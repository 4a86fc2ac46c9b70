# `read --archive` omitted live keys of a compacted topic

- **Found by:** a model tester (tools-7 of 1.2.0).
- **Symptom:** After an expiry, a key that only the snapshot had was not printed, with status 0.
- **Cause:** The command read only the topic's own log.
- **Fix:** `SnapshotScanner` first prints the snapshot's entries from before the archive's start. Without that snapshot the command fails, and names `--from`.
- **Test:** `ArchiveRestoreIT.restoresACompactedTopic`.
- **Cost:** `--key` reads the whole snapshot of such a log.
