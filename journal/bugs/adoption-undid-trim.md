# core-4, upgrade-3: an adoption served trimmed entries again

- **Found by:** two model testers, on real processes.
- **Symptom:** After an adoption, a log started at the batch boundary before its trim offset, or before the whole trim if the nodes had crashed.
- **Cause:** Only the table had the exact offset, and a store's start offset is durable only with a later checkpoint.
- **Fix:** At cluster version 5, a replica writes each trim offset to its stream and its checkpoints, and reports it.
- **Rejected:** An immediate checkpoint, which ends the open files at each trim. The catalog, which every DeleteRecords would rewrite on all nodes. The stale table's offset, which may be of another history.
- **Test:** `AdoptedTrimScenarioTest`.
- **Cost:** 64 bytes in the stream for each trim of a replica.
