# K10: a retry is appended again after a rebuild or a lost range

The checkpoint half is fixed; see [offset-reservations](../offset-reservations.md#checkpoints). The proof below still holds for a retried append.

## Up to release 1.1.0

- **Found by:** A model developer, and reproduced by a model tester.
- **Symptom:** A retry of a trimmed entry was appended again after `node rebuild`. So is one of a lost range without ids.
- **Cause:** The rebuild ignored `ids` files, whose index ids only the lost checkpoint mapped to logs.
- **Fix:** Each run names the log of each of its replicas, and `ClientRunSalvage` imports the clients' highest ids. Exact ids would
  be unsound: a run can be absent, and an entry can be lost instead of trimmed. Taking the highest ids of all logs needs no new row,
  but would refuse the new ids of a client that counts separately for each log, as Kafka producers do.
- **Open:** If no copy of an entry or its id is left, a retry and a new request meet the same disks. Refusing one means refusing
  every new request for ever, so no fix exists. Runs of format 2 name no log until an append or a merge.
- **Proof:** Take two runs that differ only in the pair of one lost entry, X in one and Y in the other. The remaining disks are equal. A
  request with pair X is a retry in the first and new in the second, and it has the same bytes. This holds for every pair that no
  surviving index has, whatever the client.
- **Alternatives:** A request could carry the time or commit offset of its first attempt. But an application may repeat a pair from a new process,
  over HTTP or with a released client, and none of those has that value. Refusing unknown ids for some time after the loss stops new appends, and
  a later retry still passes.
- **Test:** `CheckpointRebuildTest.keepsIdsOfTrimmedEntries`, which failed before the fix. The open part is the expected failure
  `ClientIndexTest.recognizesRetryAfterEveryCopyOfItsIdIsLost`.
- **Rerun:** `rebuild_forgets_trimmed_ids.py` passes. `lost_range_expires_unused_ids.py --retry` still fails.
- **Cost:** One row for each log in each run. After a rebuild, unused ids below a client's highest get `REQUEST_UNDECIDABLE`.
