# repaired-archive-object: a request was read twice after its damaged object was repaired

- **Found by:** a model developer, by reading.
- **Symptom:** No replica had the ids of trimmed entries, and their object was damaged. `accept-data-loss` gave the ids up, a retry was appended again, and the object was restored from a backup of the store.
  The archive then had the request at two offsets.
- **Cause:** The controllers knew that a replica lacked some ids below its start offset, but not which, so they recorded no loss for offsets that an archive serves.
- **Fix:** The first member reports the offsets whose highest ids it could not read, and they become an ordinary lost range. The preview counts them, nodes answer `OFFSET_LOST`,
  and the next history has a gap there, all by existing code.
- **The same kind:** The order to give up ids covers all trimmed offsets. A replica that lost imported ids in a crash, or another first member, then gave up those of intact objects too.
  It now reads highest ids from the archive despite that order, and waits for a further acceptance if it cannot. This was found by reading, and has no test of its own.
- **Rejected:** Recording all trimmed offsets hides every intact object. Recording only lost ids, as without an archive, previews "0 entries" although readers lose some.
- **Test:** `ArchivedRequestIdScenarioTest.readsARequestOnceAfterItsObjectIsRepaired`. It needs a request above its client's other ids, and no summary that covers the object.
