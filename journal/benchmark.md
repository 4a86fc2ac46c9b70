# How the benchmark generates load and checks it

All figures are from a 32-core VM with one ext4 disk that was shared with builds (load average 45 to 90), so they show CPU
shares and not latencies.

## Checking at full rate, and across machines

A run has up to 50 million appends, and the results that can be fetched from remote load machines total 64 MiB.

| Option | Outcome |
| --- | --- |
| Ship the histories | 40 bytes an append is 2 GB. Even 15 bits an offset is 94 MB. Not built. |
| Every shard reads every log back | 50 GB a machine over a link of 200 MB/s. Not built. |
| Give each shard its own logs and their clients | Impossible when a client appends to all 64 logs. |
| One owner reads each log, and shards exchange order-independent digests | Chosen. One digest per log and shard. |

A digest cannot express "may or may not be stored", so a shard with an unknown outcome reads that log itself. The owner must not
read before the last shard has finished, and clocks may disagree, so the barrier is a marker entry from each shard in each log.
The cost is that a digest mismatch names only the log and the shard, where a local run names the operations.

Request ids are invertible functions of a client's sequence number, and payloads are a function of the ids and the send time. So
a reader verifies every byte without a history, and stores 8 bytes an entry.

## Generator threads

A worker runs on the event loop that owns its clients' sockets, so an append needs no handoff. The first sizing was one thread
per 25,000 appends/s, on the guess that an append costs about 20 µs. At 150,000/s the append p99 (217 ms) then followed the
generator's own delay (177 ms), and on an otherwise idle machine one generator thread was also seen at 0.99 cores.

A profile of one thread at 20,000/s showed 32 µs an append: 43% in `sendto`, 6% in `recvfrom`, and 12% in the arrival code including
the payload and the client's `append`. There was little to remove, so the sizing became one thread per 15,000/s, up to half the
cores, and the shortest timer went from 50 to 100 µs. The two changes were not measured separately. Every report has
`generator_delay_ms`, so that a slow generator is not mistaken for a slow server. Only ZGC with a pretouched heap was tried; it took
under 1% of that profile.

## Rollback

A target is resolved when its fault fires, so the snapshot `age_s` earlier must cover every candidate. Pausing them all for a copy
would itself cause reconfigurations, and a live copy is no state that a disk ever had. A node's snapshot is therefore a hard link
to each file plus an undo journal in the wrapped directory. A controller's directory is small and is copied live.

Two mistakes showed in the first runs. The copy dropped an empty directory that Ratis needs, so the controller did not restart.
And random faults rolled back a controller while another was still restarting, because "every chain is whole" says nothing about
controllers; a fault that destroys data now also waits for their `/ready`.

## Isolation

Dropping bytes would corrupt a stream that TCP would have repaired, so the handler holds reads, writes and connects and releases
them afterwards. A close by the peer cannot be held, because Netty then dismantles the pipeline.

## Interrupted runs

A shard wrote its result only after the read-back, so a run on many machines that was stopped there left no figure. The result is
now saved when the appends end and when the readers end, with the error `UNCHECKED`. `merge` combines such results into a
report that is not `completed`. Saving from a shutdown hook was rejected, because it does not cover SIGKILL or
a lost machine. A run that is stopped during a phase still leaves nothing: the latencies are computed from the generators'
histories, which they hand over once. The history itself is not saved, so the check cannot be resumed.

## Balance between shards

Clients were assigned to shards round-robin. In `full-size.json` on 64 shards, shard 0 then offered 11,078 appends/s against a mean of
6,250, also ran the readers of the hottest log, and was the only one to fall behind. Each client now goes to the shard with the least
load. A delivery counts as a tenth of an append, which is an estimate and was not measured. A purely greedy rule could leave an owner
without a client of its log, and so that log without delivery latencies; each owner therefore keeps one small client of each of its logs.
The hottest log now has fewer delivery samples than before, when its busiest client ran beside its readers.
