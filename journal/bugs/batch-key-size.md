# batch-key-size: a batch with a long key in its URL got 503 on every repeat

- **Found by:** A model tester, who saw it once and wrote no script.
- **Symptom:** 10,000 lines with a key of 3,500 bytes never passed.
- **Cause:** Each entry stores the key, so the batch exceeded the gateway's buffer.
- **Fix:** Above 4 MiB of repeated keys, the batch gets 413 at once.
- **Test:** `HttpApiTest.refusesABatchWhoseRepeatedKeyExceedsTheLimit`. Seen to fail without the fix.
- **Rerun:** No script.
- **Cost:** Such batches must be split, also those that fitted into the buffer.
