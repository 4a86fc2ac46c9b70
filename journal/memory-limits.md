# Memory limits that follow the heap

**Problem.** Nodes with a 96 MiB heap ran out of memory with 1 MiB payloads. Nine such nodes with 4 logs survived 400 appends/s.
With 128 logs, 256 clients, 5% duplicates and 300 point reads a second, all nine exited. These runs shared 8 vCPUs with builds and
used tmpfs, so they say nothing about speed.

I read every queue that holds payloads. Most were bounded in items, or for one log, connection or subscription and not in sum, so
enough clients could also have filled the default heap.

| Holder | Bound before | Bound now |
| --- | --- | --- |
| Request chunks of a client loop | 16 frames of any size | 2 MiB, or two large frames |
| Held and uncommitted appends | One append of any size for each log, beyond the node's limit | A reserve of 1/32 of the heap for each queue |
| An open batch's buffer | The last batch's size for each log | 64 KiB after the next tick |
| A held retry's lookup | A whole batch, for up to 256 appends of a client | An offset and a flag |
| Recent batches of lookups | 16 batches | Also 4 MiB |
| Disk reads whose result waits for the core | 4,096 for each log | One for each 16 MiB of heap |
| Read-ahead | 6 reads for each subscription | 1/16 of the heap, granted in order |
| Responses on their way to a client loop | 1 MiB for each connection | Also 1/16 of the heap |
| Copy lanes; a learner's unsynced bytes | 64 batches; 32 MiB | Also 1/16 of the heap each |
| The grown batch cache; the hint table | 1/4 of the heap; 350,000 hints | 1/6; also one hint for each 512 bytes of heap |
| Stalled HTTP followers | 4 MiB for each of 1,024 connections | 1/4 of the heap; the oldest is closed |

With `a9f36dd` the same workload acknowledged every append, and at most 63 MiB survived a full collection; 58 MiB in a run with a
wiped and a killed head. The bounds were not measured one at a time. Of the five cases in `SmallHeapIT`, appends to many logs,
replays and HTTP followers fail on the old code. Point reads and retries pass there too, so those two bounds rest on reading the code.

The limits had no visible cost on the default heap. Three nodes with a closed loop of 1 MiB appends stored 553, 381 and 360/s before
and 337, 378 and 363/s after, alternating on 24 vCPUs and ext4. Only the first run had no steal time.

## Not done

- **A limit in middles and tails.** They hold the windows of all their heads. Dropping records at a limit could deadlock two chains that
  pass through the same nodes in opposite orders. A node that follows many busy heads at once can still exceed a small heap.
- **The sum of all limits** exceeds a 96 MiB heap, and the limits by count assume payloads of at most 1 MiB.
- **Throughput of small nodes** with 1 MiB payloads is about 100 appends/s or less. A refused append is sent again in full.

## Details behind docs/architecture.md (1.2.0)

### Limits

| Queue | Per log | Per node | When it is full |
| --- | --- | --- | --- |
| Admitted, uncommitted appends | 8 MiB | 16 MiB | The head holds further appends |
| Held appends | 24 MiB | 32 MiB | `OVERLOADED`. Bulk senders get it an eighth earlier, or after a wait of 1 s, and a credential that holds 768 KiB another eighth earlier |
| Uncommitted batches in middles and tails | | 1/16 of the heap | Each log takes one batch at a time |
| Requests at the read barrier | 20,000, for 2 s | | `OVERLOADED`, `UNAVAILABLE` |
| Subscriptions | 20,000 | One for each 4 KiB of heap; half of them on one connection | `OVERLOADED` |
| Responses that native clients have not read | | 48 MiB for each client thread; an equal share once all exceed 1/4 of the heap's size | The connections with the most are closed |
| Results of disk reads; subscriptions' read-ahead | | 1/16; 3/64 of the heap | Reads wait in order |
| Blocks and indexes of archives | | 1/32 of the heap | Prefetching stops; reads wait for up to 2 s |
| Entries in responses that are not yet encoded | | 3/64 of the heap | Subscriptions pause; reads get `OVERLOADED` |

The first two shrink in proportion on a heap below 512 MiB. Each also has a reserve of 1/64 of the heap for logs that use less than
64 KiB, so a log that cannot commit does not stop the others. A client that waits for a lookup holds at most a third of its log's
held appends. The held appends of a closed connection are dropped.

## One pool class

Five classes counted bytes against a limit, and three closed stalled connections, after 3, 4 and 5 s. `MemoryPool` is now the only counter and wait queue, and replaces `ByteBudget`, `MemoryGate` and `TransitBudget`.
The Kafka port uses the HTTP port's `OutputBudget`, and no longer slices each response to observe its progress. Both directions have one timeout of 4 s. That is only about 10 lines less.

| Not merged | Reason |
| --- | --- |
| One limit for all ports | The stalled readers of one port would make the others wait for 4 s. |
| `ResponseBudget`'s rule, which closes the native connections with the most unsent bytes at once | An acknowledgement cannot wait for memory. With the rule of the other ports, stalled readers would pause every subscription for 4 s. It counts in a `MemoryPool`. |
| `BodyBudget` | Its waiters proceed out of order, by destination. |
