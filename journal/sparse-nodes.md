# Threads, batching and the collector on nodes with one replica

**Problem.** The defaults were chosen on [dense nodes on one machine](node-threads.md). On 300 machines the median log had a
p99 of 29 ms against a floor of 16, and a user-space tunnel took over half of a busy node's CPU, by packet count.
I expected fewer, larger batches to help.

**Result: no variant beat the defaults by more than the machines' noise, so none was adopted.** The short time slice, which gained nothing on dense nodes either, was removed.

## Method

One chain on three 8-core AMD EPYC VMs with one virtual ext4 disk each, every member syncing. A fourth ran the controller and
`bench`: 1,000 clients with skew 0.5, 1 KB payloads and three readers. Each run started fresh processes, warmed up for 12 s, and measured
6 s at 4,000 appends/s (the full-size run's median log) and 6 s at 20,000. Its busiest log has 27,000, which I did not ask of one load machine.
The variants alternated, in three rounds. No completed run had a violation, an unacknowledged append or a removal in a measured phase.

The hosts are shared. The default's p50 at 4,000/s moved between 6.0 and 13.5 ms, and a machine lost up to 34 CPU seconds in a 48 s run.
In the first series, the second round was slow from the 2 ms client interval on, as was the start of the third.

## First series

Cells are the three rounds, in ms. CPU is the head's, for a whole run with its start. The default is G1, a core loop and
two client loops, pacing of 250 and 500 µs above 8,000 entries/s, and a batch sealed whenever the head's disk is free.

| Variant | 4,000/s p50 | p99 | 20,000/s p50 | p99 | CPU s |
| --- | --- | --- | --- | --- | --- |
| Default | 6.4, 6.3, 13.5 | 15, 12, 25 | 10.0, 8.7, 21.6 | 38, 41, 55 | 42, 39, 41 |
| Seal when the previous batch has committed | 10.2, 9.9, 11.3 | 21, 17, 23 | 20.0, 19.7, 20.1 | 46, 32, 33 | 32, 34, 34 |
| Client interval of 2 ms above 2,000 entries/s | -, 14.5, 10.6 | -, 43, 18 | -, 25.7, 15.6 | -, 118, 29 | 31, 29, 34 |
| The log's thread serves the clients too | 12.6, 10.6, 7.2 | 31, 27, 14 | 22.8, 14.1, 10.0 | 164, 36, 85 | 30, 35, 30 |
| One client loop | 6.0, 9.5, 8.8 | 13, 20, 29 | 9.0, 12.9, 11.4 | 18, 29, 186 | 35, 32, 32 |
| Four client loops | 6.0, 9.7, 6.4 | 12, 20, 12 | 9.2, 15.8, 9.0 | 50, 36, 18 | 41, 41, 39 |
| No pacing | 6.4, 15.4, 9.4 | 15, 30, 17 | 9.2, 28.7, 10.4 | 36, 60, 44 | 40, 39, 37 |
| ZGC | 5.7, 15.9, 8.9 | 10, 30, 16 | 9.4, 26.0, 15.0 | 17, 70, 26 | 39, 44, 37 |
| Serial collector | 5.8, 14.0, 10.2 | 10, 31, 21 | 8.9, 24.2, 12.9 | 19, 110, 25 | 41, 44, 48 |
| Seal in every iteration | 7.1, 18.8, 8.0 | 13, 38, 15 | 11.6, 23.3, 12.0 | 111, 62, 22 | 41, 41, 37 |

The run marked "-" was stopped during its read-back by the schedule. Commit `003fdee` has the single loop and the sealing policies.

## Second series

The closest variants again, on `6ceb08c`. The default also closed the series.

| Variant | 4,000/s p50 | p99 | 20,000/s p50 | p99 |
| --- | --- | --- | --- | --- |
| Default | 11.3, 8.4, 6.0, 6.3 | 19, 15, 11, 11 | 14.2, 11.6, 8.6, 9.5 | 24, 97, 19, 75 |
| ZGC | 6.2, 7.9, 7.0 | 11, 18, 15 | 8.8, 10.0, 10.0 | 35, 69, 22 |
| One client loop | 8.1, 6.7, 7.0 | 14, 12, 13 | 12.1, 11.1, 12.2 | 150, 21, 29 |
| Without the short time slice | 7.0, 6.0, 7.2 | 13, 11, 27 | 10.0, 8.1, 8.6 | 19, 79, 23 |

## What the runs show

- **Larger batches were the wrong guess.** One batch in flight saves a fifth of the head's CPU, and its p50 at 20,000/s is twice that of the default's quiet rounds.
  The head still sends a reply for each append, so it handled 2.0 to 2.3 million TCP segments in a run, against 2.2 to 2.7.
- **One thread** saves as much, and was slower in two of three rounds. A real node has idle cores, so the saving buys nothing.
- **The collector does not set the p99.** G1 paused twice in a run, for 4 to 13 ms, and ZGC has similar outliers at 20,000/s.
  I did not find their cause.
- [Replies from the tail](tail-replies.md) ran in both series.
