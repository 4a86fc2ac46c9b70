# t22-4: `log delete-replica` deleted the only copy of acknowledged entries (also t22-5)

- **Found by:** a model tester.
- **Symptom:** A rebuilt replica of a trimmed log became `DIVERGED` while the head copied from it. Status advised its deletion, which
  lost 18,900 entries. With the former process of its node still listed, the command succeeded and deleted nothing.
- **Cause:** Nothing checked whether the log needed the replica. A deletion order was withdrawn if any process of its node was listed.
- **Fix:** The command refuses, and status does not advise it, while the replica holds committed offsets that no other running replica
  has and nobody has given up. The exception is a log with no other replica left, which can resume only on an empty node. A listed
  process with another directory no longer withdraws the order.
- **Not changed:** The replica stays `DIVERGED`. The start of its term is in a deleted file, and that comparison tells restored copies
  with equal epochs apart.
- **Test:** `RecoveryTest.keepsDivergedReplicaWhileNoOtherHasItsCommittedOffsets` and
  `deletesDivergedReplicaWhileFormerProcessOfItsNodeIsListed` failed without the fix.
- **Rerun:** Its script passed in one run. With `--waiting` the log waits for the deletion, and the script passed with that command
  added after the copy.
- **Cost:** The deletion waits for the copy, or for a member that is down.
