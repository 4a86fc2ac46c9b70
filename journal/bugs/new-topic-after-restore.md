# new-topic-after-restore: the gaps of a new topic could exhaust a node's memory

- **Found by:** a model developer, by reading. The restore itself had exhausted heaps of 256 MiB with 128 logs. A model tester saw an empty, re-created topic report 1.2 MB.
- **Cause:** A log of a restored cluster continues above every offset of the former one. A gap batch covered 2^31 offsets, so each log wrote about 15,000, and as many more each year.
  They stayed in memory until they committed. The controllers paced only the recovery of a fenced log, and a new log is not fenced.
- **Fix:** A gap has a 64-bit length in the same 40 bytes. The store's index already had 64-bit offsets. The pacing is deleted, with its test.
- **Rejected:** Starting a new log's replicas at the first offset, without a gap. Restores and adoptions would still need the pacing.
- **Test:** `OffsetReuseScenarioTest.storesOneBatchBelowATopicThatIsCreatedAfterARestore`, `CodecPropertyTest.encodesAGapOfAnyLengthInOneHeader`.
