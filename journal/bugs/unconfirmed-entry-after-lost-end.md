# known-3, history-1: an uncommitted entry replaced an acknowledged one after a loss

- **Found by:** model testers, on real processes. It was listed as `unconfirmed-entries-after-loss`.
- **Symptom:** After `accept-data-loss` or `adopt-node-state --from-backup`, an offset that had been acknowledged and read returned an entry that only a former head had stored.
- **Cause:** The log resumed at the end of its longest replica.
- **Fix:** `UnconfirmedEntries`; see [unconfirmed-entries](../unconfirmed-entries.md).
- **Test:** `UnconfirmedEntryScenarioTest`.
- **Cost:** Three positions in each report and up to eight in each log's record. An adoption after lost disks can give up the last second of a crashed survivor's acknowledged entries.
