# ids-before-archive: a restore lacked the ids of entries that were trimmed before archiving began

- **Found by:** a model developer, by reading.
- **Symptom:** After a restore, a retry of such an entry was appended again, unless the archive had a higher id of its client.
  Every unarchived id below that one was refused, so a client with random ids could hardly append.
- **Cause:** The archiver took ids only from the entries that it uploaded. Those of earlier entries were only in the nodes' client index.
  No restore could refuse them: two clusters that differ only in the client id of one such entry had equal archives.
- **Fix:** A new history first copies the client index, in the pages that replicas exchange. A restored replica imports them as it does from a holder.
  The restore no longer gives up any ids; a bad page waits for a repair or for `accept-data-loss`. A log without an archived entry now resumes at its archive's start, so it reads them too.
- **Tried first:** Only each client's highest id. The existing test then could not append the new id 11 after the id 1,000,000: every lower id was undecidable for ever.
- **Rejected:** Importing the exact ids as committed. The index also has the ids of later entries, and `REQUEST_EXPIRED` would report one that the restore lost as stored.
  Subtracting those needs the id pages of the whole backlog. They are imported as undecidable, a set that now holds any ranges instead of one from 0.
- **Cost:** The first upload waits for the pages. By arithmetic, that is about 50 bytes for each client with rising ids, and 8 for each random id.
- **Test:** `LateArchiveRestoreScenarioTest`, and `LogUploaderTest.storesTheEarlierIdsBeforeTheHistoryAndReplacesADamagedPageInTheNext`.
