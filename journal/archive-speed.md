# The archiver's speed

## Problem

With an archiver, one machine had acknowledged 104,000 of 150,000 appends/s, without a control run. A backlog moved at 221 MB/s instead of 400, and a cold replay at a third of the store's rate.
docs/performance.md has the settings and the results. This file has what led to them.

## The collapse at 150,000 appends/s

It is not specific to the archiver. With the store on tmpfs, 2 of 3 runs with an archiver collapsed, and so did 2 of 3 with a second reader instead.
The nodes write about 520 MB/s to one disk. In four of the six runs, I/O wait rose from about 3% to 20% or more as the written rate fell. In the first, the queue grew before that.
The archiver still costs something. At 50,000/s, the p99 of a second rose from 21 to 26 ms to 41 to 50 ms in all three runs when its first uploads began, and stayed at 18 to 26 ms in those seconds of two control runs; the third was at 80 to 110 throughout.
That burst includes its compiler. It reads 15 s of entries from the nodes' disks as fast as it can. **The target of 1.1 is not shown, and probably missed.**
Untried: pacing a job to a few times its log's rate, and a comparison on nodes with their own disks.

## The backlog

A profile of 1.2 GB of JSON on 3 loaded cores showed 30 CPU s: 9.5 in the compilers, 13.5 in the upload threads and 3.4 in the client. zstd had 26% of the samples and the interpreter 17%.
A new process used 16 CPU s for 0.1 GB, so short runs mostly measure its warm-up. By arithmetic, the busiest log set the rate: it has 21% of the bytes, and one thread built, uploaded and read back its objects in turn.

| Option | Result |
| --- | --- |
| Build the next object during the upload and read-back of the last; 12 workers and 4 such uploads, in the memory of the earlier 16 workers | Kept |
| Size the read-back's requests by stored bytes: 8 instead of about 40 for an object of JSON | Kept. It changes nothing for random bytes. |
| Upload the next object before the last is verified | Rejected: a recovery assumes that only the last object can be unverified. |
| Compress the blocks of one object in parallel; unsigned payloads; a faster zstd level | Untried |

Random bytes, which only the first change affects, went from 185 to 201 MB/s. JSON went from 293 to 382 with both; they were not measured separately for it.
The earlier archiver always ran first on each backlog, which may favour the later one. I expected more for random bytes. Their upload stage is probably the longer one, but it was not profiled.

## The read-back is not the limit

A profile of 0.8 GB of random bytes, on 3 loaded cores, sampled the upload threads about equally in building an object (475), its PUT (417) and its read-back (502).
The process used 48 CPU s: 23 in those threads, 15 in the compilers and 5 in the client. Each byte is hashed three times (section, signature, read-back) and allocated six times.
I concluded that the busiest log's PUT and read-back, which run in turn, set the rate, and expected 1.5 times as much from concurrent ranges.

| `measure-archive random --events 3000000`, only the S3 backlog; 32 quiet cores, MinIO on tmpfs; alternating | MB/s | CPU s/GB | MiB |
| --- | --- | --- | --- |
| `138a817a` | 197; 222; 217 | 26.2 to 26.4 | 943 to 987 |
| The ranges of each read-back on the four overlap threads | 224; 227; 223 | 24.6 to 25.9 | 930 to 981 |

That is 3%, so the change was not kept. The archiver uses under 6 of 32 cores, so it mostly waits, but not for the read-back. **400 MB/s is still missed**, and the wait is not located.
The candidates are the nodes' pacing of reads from disk, the busiest log's turn among 12 workers, and the start of a new process within a run of 14 s. The next step is a timeline of that log's jobs.
The replay and the append latency beside an archiver were neither changed nor measured again.

## A failure that the runs found

Two of three new archivers reported `Error writing request body to server` for some logs. MinIO closes the connection of a refused conditional write, and each log's test of `If-None-Match` left one in the pool.
With 12 threads, 35 of 120 rounds of three writes failed, and none with `Connection: close`. That costs a connection for each object.

## Replay and search

The replay is unchanged. The command takes 1.5 to 2 s for 0.6 GB from the nodes' disks too, including its start, which is already under 80% of the store's rate. The remaining difference was not profiled.

The key index existed, and reads less than Bloom filters would (archive.md). A hit costs one block of about 50 KB, so the fraction depends on the events of a parcel in the range.
At one event a minute in a log of 2.3 MB/s, the blocks are 0.2% by arithmetic. Through the cluster, `--key` still scans its log's time range, because no request carries a key to the node.
