# t21-4: request lookups stopped the disk reads of other topics

- **Found by:** A model tester, on real processes.
- **Symptom:** 100 clients called `findRequest` for 15 s on batches of 8 MB. Reads of another topic failed for over a minute after they had exited.
- **Cause:** A late lookup is repeated at every holder. `EntryReader` let neighbours wait for one read, and then started a read for each that it had not served. Thousands of reads of a few batches filled the disk's queue.
- **Fix:** A log has at most 8 such reads in that queue, and a read completes every waiting lookup in its batch. This replaces the blocks of neighbours.
- **Test:** `ConcurrentLookupTest`. Without the fix it queued 1,497 reads, and read the log 34 times.
- **Rerun:** One run each, on a loaded machine: the other topic was readable after 76 s before the fix, and after 1.1 s with it.
- **Cost:** Up to 8 concurrent lookups can read the same batch.
