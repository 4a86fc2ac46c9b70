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

## Why the index does not shrink under retention

P2 says that a trimmed id is expired and that every other id is new, so the index must encode the set of all ids. Consecutive ids merge into one range
for each client and cost nothing. Ids with a mean gap of 64 have about 7.4 bits of entropy each, against the 2 to 4 bytes of the two mirrored runs. Merging
old ranges would bound the size, and refuse new events as 1.0.0 did. Only the deletion of a replica frees its rows.
