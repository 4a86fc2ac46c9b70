# new-topic-after-restore (open): the gaps of a new topic are not paced

- **Found by:** a model developer, by reading. It was not reproduced: the restore itself exhausted heaps of 256 MiB with 128 logs before it was paced.
- **Cause:** A new topic of a restored cluster starts above every offset of the former cluster. A gap batch covers 2^31 offsets, so each log writes about 15,000, which stay in memory until they commit.
  `GapPacer` delays only the recovery of a fenced log, and a new log is not fenced.
- **Fix, not built:** Start a new log's replicas at the topic's first offset, without a gap. A gap batch with a 64-bit count also removes the cause, and `GapPacer` with it, but changes the stored format.
