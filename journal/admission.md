# Fair admission, and readers that yield to the chain

**Problem.** In 1.0.0 a head had one first-in-first-out queue of 24 MiB in front of a window of 8 MiB, and read up to 2 MiB from a socket at
a time. A light client waited behind all of it. Every flush visited every subscription, and a replay shared a member's uplink equally with its
chain link.

## Appends

| Option | Verdict |
| --- | --- |
| Stop reading a connection that has too many unanswered bytes | Not built. Its pings and its appends to other logs would wait too, and a client replaces a connection that answers no ping. |
| Refuse early | Not built. One refusal makes the client resend its whole pipeline, whereas holding costs only memory once the queue is fair. |
| One adaptive window for the log | Not built. A chain whose latency rises for another reason would shrink it below the devices' rate. |
| Sparse connections first, deficit round robin and an adaptive window for the rest | Chosen: `AdmissionQueue`, `BulkWindow`, and `ReadQuantum` at the socket. |

Three nodes and a controller shared 4 cores of a 32-core AMD EPYC virtual machine and its disk, without TLS, with every member syncing. All clients
used the 1.0.0 library. The light client sent 100 appends/s of 1 KB for 4 s. Cells are three alternating runs, without a history check.

| Other load | | 1.0.0 | `55e2f06` |
| --- | --- | --- | --- |
| 16 clients without a rate limit, on the same log | Light client's p99, ms | 153, 154, 102 | 60, 59, 57 |
| | Goodput, thousand appends/s | 228, 264, 320 | 237, 234, 254 |
| 15,000 subscribers of another log that read nothing | Light client's p99, ms | 18, 18, 23 | 6.5, 7.7, 8.4 |

The median goodput is 10% lower, which is inside the range of 1.0.0. The three classes were not measured apart. Two defects of the first version followed.

- **Stop and wait.** A whole window was admitted at once, so the head's durable offset queued behind all of it on the link, everything committed
  together, and the link idled until the next burst. On a simulated 30 MB/s link, 2 of 30 seeds lost 6 to 8%. With at most half a window in each
  quarter of the target latency, none of 40 loses over 5%.
- **Starved devices.** I assumed that devices are never bulk senders. On saturated 4-core machines a commit takes 100 to 300 ms, so busy devices
  exceed 8 KiB, and they then shared the minimum window of 512 KiB until their backlog was gone. Runs with a p50 of 130 to 330 ms had a p99 of
  4 to 7 s. That cause is from reading the code. A connection now regains its priority whenever its appends commit, and bulk traffic gets at least as much as sparse traffic has.

## Replays

A reader within a minute of the log's end may read at three times the log's rate without the disk pacer, which on a busy log is more than the chain
link needs. `WorkScheduler` halves the rate of all replays while a chain link has a backlog. `TCP_NOTSENT_LOWAT` makes that backlog visible.

In the simulator a middle has an uplink of 60 MB/s, a chain of 40 MB/s and two replays. Without the signal, 1,296 to 1,300 of 2,000 appends were
acknowledged 100 ms after the load ended, in three seeds. With it, all were.

At first every read from disk counted as a replay. On separate machines one run's tailing readers then fell 10 s behind, probably because one had left the
cache and shared a rate below the log's own. A subscription now counts as a replay only after it has read entries that are over 10 s old.

Replays still pass the core thread. It handles one list of references for each 384 KiB, and reads and encoding run elsewhere.

## Partly received requests

1.0.0 reserved a frame's declared length when its header arrived, so 32 idle connections blocked a loop's large appends. `InputBudget` charges received
bytes, and reserves whole messages only when half of its memory is used. Charging alone would deadlock with every message half received.

## Details behind docs/architecture.md (1.2.0)

### Overload

A node serves its work in this order.

| Work | How it keeps its priority | Class |
| --- | --- | --- |
| Protocol | The core thread takes one chunk of requests from a client loop at a time. Handshakes have their own threads. | `ClientLoop` |
| Appends of client ids with at most 8 KiB uncommitted | They wait only for older appends that the chain has room for. | `AdmissionQueue` |
| Other appends | Connections take turns by bytes at the socket; credentials and their client ids do at the head and in the Kafka listener. They may fill the chain with 25 ms of work, and their [quotas](../docs/quotas.md) apply at admission. | `ReadQuantum`, `FairQueue`, `ProduceScheduler`, `BulkWindow`, `QuotaEnforcer` |
| Tailing readers | Their entries are sent after the acknowledgements. With hundreds of them, pushes and heartbeats become less frequent. | `ReaderOutput`, `SubscriptionTable` |
| Readers on disk, less than 10 s behind | Their rate halves while a chain link has unsent bytes, down to 4 MB/s, and otherwise doubles every 0.1 s. | `BandwidthShare` |
| Copies | See [pacing](../docs/architecture.md#pacing). | |
| Replays of older entries | Their rate also halves while such a reader waits, and doubles every second. | `WorkScheduler` |
