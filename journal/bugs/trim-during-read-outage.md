# trim-during-read-outage: the last trimmed entry's fingerprint was lost

- **Found by:** A model, from reading.
- **Symptom:** After a trim to the end of an unreadable range, the fingerprint stayed unknown although the disk recovered. Without another holder, a reader at that offset is refused. Seen in a unit test.
- **Cause:** The trim released the suspect file.
- **Fix:** The file stays suspect for that entry until a scan or another holder supplies the fingerprint.
- **Test:** `UnreadableDataTest.recoversFingerprintOfEntryThatWasTrimmedWhileUnreadable`. Seen to fail without the fix.
- **Cost:** If the entry is damaged everywhere, its file stays until the next trim, or until the disk is nearly full.
