# An exact client index in bounded memory

## Problem

1.0.0 kept two numbers for each client of each log in one hash table: the highest request id and the highest trimmed one.

- The table never evicted. Nodes ran out of memory at 12 million client ids, and again after every restart.
- Every id at or below the highest trimmed one was refused as expired. With random ids that was 4,992 of 5,000 new events.
- Every id below the highest searched all hint files, also when a process counted upwards from a random first id.
- The table was built only from entries, so a replacement could not be head until it had copied the whole log.

## Options

They were compared by arithmetic. Only the last was built.

| Option | Assessment |
| --- | --- |
| A row for each client and block of ids, and a set of trimmed ids written by the trim | A client with random ids has one row for each entry, so the table that a joiner needs is as large as the log's entry count. A trim still reads everything that it removes. |
| At most eight id intervals for each client, merged when there are more | Small, but after a few restarts a new random block falls inside a merged interval and reads the disk for every append. It cannot say which ids were trimmed. |
| Keep the hints of trimmed entries | 16 bytes an entry for ever, and a hash collision refuses a new event. |
| **The exact set of all committed ids**, as ranges in sorted runs, with the highest ids in a section of their own | Chosen. |

The set only grows, which removes most of the protocol. Runs merge by union, an import needs no snapshot and may change its source,
and a trim does not concern it. "Expired" is "in the set, and no entry has it". The search that proves an id absent also finds the next
used id, so the cache can hold a range of free ids below the highest.

The cost is disk space that retention does not free: nothing for consecutive ids, and one to seven bytes an entry otherwise, twice
because the runs are mirrored. No exact representation of sparse ids avoids that.

## Wrong guesses

- The first plan imported only the exact set. For ids with gaps that is gigabytes on a 2 TB log, so the highest ids go first, and
  the holders answer lookups until the rest has arrived.
- A free range was cached from the id after the client's latest. When that id was the one just found committed, it became "free". The
  random test of id kinds and the store's model test both found it on their first run.
- The first version took about 490 ns for a check and a commit where 1.0.0 took 380. A shorter path for the highest id, and hints that
  enter their table 64 at a time so that their cache misses overlap, gained 190 ns together; they were not measured apart.
- Checkpoints were assumed to keep up with new clients. At 500,000 new ids a second the heap reached 162 MiB against a budget of 48.
  Queries now wait while the cache is a quarter over its limit.
- A head's cache miss on a stalled disk held its append before any write, so no detector saw a late sync. The simulator found it.
  A lookup that the own disk does not answer now goes to the other holders.
- Hint space under retention: limiting stale hints and each merge's size still peaked at 29 bytes an entry, because consecutive
  merges keep their inputs until a checkpoint. Those bytes now count against the limit too: 24.

## Results

`ClientIndexBenchmark` and `ScaleBenchmark`, the store alone, on a shared 32-core machine at a load average of about 35.

| | 1.0.0 | Index |
| --- | --- | --- |
| Check and commit of the next id, 20,000 clients, four alternating runs | 363 to 485 ns | 259 to 404 ns |
| The same with gaps of 64 | 322 to 556 ns | 301 to 426 ns |
| Live heap with a new client id for each entry, every 5 million up to 35 million, `-Xmx512m` | not run | 29 to 45 MiB |
| Rate of those new client ids | not run | 39,000 to 74,000/s |
| Shuffled new ids, 300 million entries, index evicted every 50 ms | not run | 11,000 to 15,000/s |

## 500,000 client ids on each log

At the next size, most appends are the first of their id in their log, and a node with 24 replicas adds 18,000 rows a second. Its cache is full after about 20 s.
Each row is one run of three nodes on six shared cores, in ms of CPU time a second on a node.

| Change | Checkpoint thread | Lookup threads |
| --- | --- | --- |
| Before | 304 | 190 |
| A checkpoint sorts primitive words instead of a heap of keys; lookups wait up to 1 ms for a group | 68 | 155 |
| A Bloom filter of all rows, 16 MiB at a heap of 2 GiB | 56 | Under 5 |

I had judged the second row good enough, because the runs are in the page cache. On 88 nodes it was not: a head on a starved machine fell behind when its cache filled, and some appends were never acknowledged.
These causes were found by reading, and each now has a bound:

| Waiting created work | Now |
| --- | --- |
| A resend on a new stream freed its held append but left the lookup queued, and added another | The first append stays until its lookup ends, and resends wait behind it |
| After 25 ms, 256 lookups of each log went to all holders at each check: 99,000 messages a second in the cluster | Two at a check, and eight at a time |
| A lookup ended as undetermined after ten attempts, and started again at the end of the queue | Only those eight count attempts |
| A resend of a committed entry searched the runs before the hints | The hints in memory come first |
| Every tick scanned all held appends | A longer backlog is scanned less often |

Merging a resend into the running lookup was rejected: its id may have been appended since that lookup began, and a stale "absent" would store it twice.

**The filter does not cover the steady state.** It helps only for an id that is new to a log, on a replica that began empty in this process. Once each of 500,000 ids has used each log, a node has
12 million rows and caches under one million, so the second row's cost returns. A table of all highest ids would need about 200 MB, and was not built.
With shuffled ids, so that most appends need a lookup, one run through a gateway offered 45,000/s to three nodes on six loaded cores. They acknowledged 17,000/s, with no resend, and finished every append.

## Why the index does not shrink under retention

P2 says that a trimmed id is expired and that every other id is new, so the index must encode the set of all ids. Consecutive ids merge into one range
for each client and cost nothing. Ids with a mean gap of 64 have about 7.4 bits of entropy each, against the 2 to 4 bytes of the two mirrored runs. Merging
old ranges would bound the size, and refuse new events as 1.0.0 did. Only the deletion of a replica frees its rows.

## Details behind docs/architecture.md (1.2.0)

### A copy

| Where | Step | Class |
| --- | --- | --- |
| Leader | It makes a node a **learner** of the short chain, and reserves space on it. | `LearnerPlanner`, `CopyPlanner` |
| Target | It keeps what agrees with the head's history and follows the tail. If it is further behind than the tail's memory, it skips to the commit offset. The skipped offsets become a **missing range**. | `LearnerRole`, `StreamReceiver` |
| Leader | Once the learner keeps up, a new epoch adds it at the tail as `SYNCING`. New appends have full redundancy. | `Admission`, `ChainPlanner` |
| Target | It fetches the missing ranges from the other holders in parallel, in adjacent stripes of 64 MiB, those with the fewest holders first, and least from the head. A holder counts only within the history that it provably shares. | `RangeCopier`, `CopySources` |
| Holders | They read committed batches and send them. | `CopySource` |
| Target | It checks the batches against its own history and writes them. A store checkpoint makes them durable, so the copy resumes after a crash. | `FetchVerifier`, `CopyWriter` |
| Leader | When the target reports that it holds everything, it becomes `SERVING`. | `ReportRecorder` |

Damaged data also becomes a missing range, so repair is the same copy. What no holder has comes from the [archive](../docs/archive.md#lost-entries) (`ArchiveCopier`).

Beside the entries, `ClientIndexCopier` imports the request ids of the missing ranges from any holder with the same history.

| The replica has | As head it decides alone | Size for 20,000 clients |
| --- | --- | --- |
| Each client's highest id. It can now be head | Ids above the highest | 0.7 MB |
| The exact set of ids | Every new id | From 0.7 MB; see [sizing](../docs/sizing.md#disk) |
| The entries | Every retry | |

For any other id, `RequestLocator` asks the holders, and only that client waits. A `SYNCING` head serves reads of the entries that it holds.
If no other member serves, it fetches the others from a holder for each read (`ReadThroughLog`).

## Details behind docs/storage-format.md (1.2.0)

### Client index

A cache of 1/32 of the heap, at most 128 MiB, holds each recent client's highest id and up to four ranges of unused ids below it.
A rising id therefore needs no disk access. Any other id reads about one page of each run, and only its client waits. Followers
fill their caches as entries commit.

The `clients` files of version 1 have only each client's highest id and highest trimmed id, so the ids below the latter are undecidable. The first start converts them, and the
node then reads the ids of its entries at about 50 MB/s. Until it has, lookups use the hints, and a trim waits for the ids that it would remove.
On a full disk, the converted files stay in memory until the first checkpoint. The node does not start if they exceed the size of the cache.
