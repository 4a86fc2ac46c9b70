# checkpoint-lag-counts-gap: a lag included a trimmed gap

- **Found by:** A model developer, by reading. A scenario test reproduced it.
- **Symptom:** After a trim had passed a checkpoint and a lost end, the checkpoint's lag and trimmed count included the offsets of that gap.
- **Cause:** `OffsetRange` listed only the gaps from the log's start on. It also omitted those inside a compacted part.
- **Fix:** With the option `0x80`, a second list has the earlier losses. Nodes take them from the table's accepted losses, because a later member has never stored them. A separate list leaves the other users of `gaps` unchanged, such as the test for lost request ids in `checkpoints`.
- **Test:** `RebuildScenarioTest.countsNoTrimmedGapInTheLagOfACheckpoint`, `TrimmedGapsTest`.
- **Cost:** 17 bytes in that response for each such gap. Clients of 1.2.0 still count them. So do all clients for a gap that the cluster knows only from an archive.
