# The speed of HTTP, Kafka and the disk queue

**Problem.** Only the native protocol had been tuned. A node took about 500 new HTTPS connections a second, on the thread of its health checks. A stock Kafka consumer
got half of Kafka's rate, HTTP batches 40% of the native one, and 16 threads enqueued no more events than one.

The figures are from a 32-core AMD EPYC virtual machine with one ext4 disk, on which every member syncs. Each cell lists three alternating runs of `testing/bench/measure-interfaces INSTALLATION 2`,
whose windows of 2 s follow a warm-up of only 2 s. Each path has one change between its two columns.

| A second | `9087b810` | With the change | The change |
| --- | --- | --- | --- |
| New HTTPS connections | 497; 545; 460 | 1,890; 1,870; 1,923 | Delegated tasks of the TLS engine run in a pool |
| Events of 1,000 bytes from 16 threads | 1,171; 954; 1,096 | 8,757; 7,596; 7,582 | Group commit |
| Lines of 16 bytes in batches | 395,000; 265,000; 310,000 | 365,000; 380,000; 335,000 | No future and no JSON generator for each line |
| The same natively | 427,000; 412,000; 473,000 | 411,000; 377,000; 402,000 | |
| Lines of 1,000 bytes in batches | 135,000; 135,500; 137,000 | 142,500; 147,000; 146,500 | The same |
| The same natively | 351,000; 339,000; 375,000 | 299,000; 341,000; 326,000 | |

## HTTPS connections

| Option | Verdict |
| --- | --- |
| BoringSSL | It breaks half-close (`bugs/tls-half-close.md`). |
| Accept on other threads and move the channel, as the native port does | The first request and a FIN can arrive with the handshake's last message, and would need a buffer of their own. |
| Several listener threads | The connection table and all three budgets belong to one thread, and health checks would still share it with handshakes. |
| **An executor for `SslHandler`** | Chosen. In TLS 1.3 only the `ClientHello` is delegated, and no request can precede its answer. |

The listener's thread is still saturated, by the sockets, the `Finished` message, the session ticket and the token. That split is not profiled.

## Group commit

| Option | Verdict |
| --- | --- |
| A batch call | Existing callers gain nothing. |
| One sync for the record and its count | A corrupt last record could not be told from a torn one (`queue-damage.md`). |
| A writer thread | A sole caller would pay two thread switches. |
| **A caller writes all waiting events** | Chosen. It waits for the callers of the last write for up to half of that write's duration, because two groups of about eight would otherwise alternate. That wait was not measured apart. |

A write of several records can leave a whole one after a torn one. Recovery kept it and reported the torn one as damage, which
`QueueDamageTest.dropsTheRecordsAfterATornOneOfTheSameWrite` showed. It now ends the newest segment at its first unconfirmed invalid byte.

## HTTP batches

I had guessed that the objects for each line were the cost. Removing them gained 8% for lines of 1,000 bytes, and left the listener's thread 80 to 85% busy.
I then guessed that parsing was the rest, and parsed bodies above 64 KiB in the common pool (`fbe56fca`). On another machine of the same kind that gave 123,000; 128,500; 127,500, beside 360,000; 343,000; 406,000 natively, so I reverted it.
The target of 80% is met only for small lines. The JDK's decryption and the client's thread, which is 65% busy, are the next suspects.
A profile on three crowded cores showed only the node's warm-up.

## Kafka fetch

A stock consumer has one fetch in flight for each broker, so each disk read added to its cycle. A fetch also read eight partitions for a response that held four.

| Option | Verdict |
| --- | --- |
| A subscription for each partition | Its high watermark is stale (`kafka-gateway.md`), and it needs fetch sessions. |
| Encode the next response ahead | It depends on the next request's limits and leader epoch. |
| **Keep unused entries, and read the next range ahead** | Chosen: `RetainedReads`, which already held the reads of the archive. The range is still queried through the read barrier, and a result counts only in its epoch. |

A fetch now also reads only as many partitions as are likely to fit, and a response has up to 8 MiB.

`compare-stock-clients --only throughput` at `1b94a801` then consumed 599,000; 573,000; 615,000 records a second, and from Kafka 876,000; 889,000; 878,000. That is 68% of Kafka's rate, after 44 to 61% in the earlier comparison.
The old code did not run in this series, whose topic has only batches of 16 KiB, and the three changes were not measured apart. Next would be to encode the records straight into the socket's buffer.

## Kafka produce

Nothing was changed. Batches of 16 KiB gave 173,000; 173,000; 182,000 records a second, and Kafka without a sync 109,000; 151,000; 159,000. The producer has at most five requests in flight for each broker, so twice Kafka's rate probably needs a shorter commit.

## A second pass

The machine is of the same kind. Windows are 3 s. Its host took up to 67 CPU seconds from a run, and more from the runs with the changes.

| A second, alternating runs | `c7bcc907` | With the changes of `f0270ea9` | Target |
| --- | --- | --- | --- |
| New HTTPS connections | 1,907; 2,295; 1,982 | 3,725; 3,950; 4,650 | 2,000: met |
| Lines of 1,000 bytes in batches | 106,000; 84,000; 133,000 | 219,000; 133,000; 226,000 | 80% of native: 74, 42 and 59% |
| The same natively | 300,000; 405,000; 241,000 | 295,000; 317,000; 385,000 | |
| Events from 16 threads | 6,399; 7,111; 8,054 | 8,662; 8,060; 8,993 | Ten times `9087b810`, which did not run: about 8 times its figures above |

| A second, alternating runs at `f0270ea9` | chainlog, synced | Kafka 4.4, not synced | Target |
| --- | --- | --- | --- |
| Consumed | 771,000; 726,000; 788,000 | 902,000; 909,000; 880,000 | 100%: 85, 80 and 89% |
| Produced | 177,000; 145,000; 164,000 | 112,000; 157,000; 168,000 | Twice: 1.6, 0.9 and 1.0 times |

The figures below are single runs unless they say otherwise.

### HTTP threads

The listener's thread was 96% busy with new connections, and 83% with batches. It now has up to four. Each has its share of the input and output budgets, as on the native port;
the connection table and `BodyBudget` are shared under a lock. A heap below 1 GiB keeps one thread, because a share must hold several bodies of 8 MiB.

That alone gave 3,585 connections a second, and nothing for batches: 132,000, with no thread saturated and 61 ms for each request. So both earlier guesses were wrong.
The relaying client dropped a client id's state with its last append, and every batch of 1 MB began at a window of 128 KiB and took four round trips.

| Option | Verdict |
| --- | --- |
| A larger initial window for relayed senders | A sender with a quota would overshoot by a whole batch before its first throttle. |
| Send a batch as one group | It changes which lines a refusal ends. |
| **Keep a grown window for 1 to 2 s** | Chosen. It was not measured without the threads. |

At 226,000 a second the four threads use 1.3 cores, the client threads 0.8 and the head's core thread 0.6, and eight closed-loop callers wait 35 ms each. More callers were not tried.
In the slow run of either build all threads were 40% less busy, so something paused; I did not find what.

### Group commit

A write of one event took 0.8 ms, and a cycle of 16 events 1.9 ms. The callers left through one lock, so each woke the next. Each now has a semaphore of its own.
On a quieter machine that gave 11,279 events a second beside 1,196 from one thread, after 8,400 and 1,204 on another. The limit is 16 times one thread; the rest is the wait for the callers' return, and the three nodes that sync on the same disk.

### Kafka fetch

The stock consumer's own thread is the limit with Kafka, at 2.2 s for 1.9 million records, so parity is the most that a server can reach. It needs a response of 4 MB within about 12 ms. chainlog's took 18 ms.

A node read its own replica through a socket. The connection's limit of 1 MiB of unsent bytes refused 150 of about 950 reads, after their disk read, and 570 of 1,530 on four crowded cores.
Each was read again after a backoff.

| Option | Verdict |
| --- | --- |
| A higher limit for that connection | Acknowledgements would wait behind megabytes, and the copies remain. |
| Call the core from the Kafka port | It would repeat the client's retries, checksums and gaps. |
| All requests by reference | Appends have state and flow control in the connection. It might save 1 ms of a produce. |
| **Only reads and range queries by reference** | Chosen: `LocalReadConnection`. No read was refused. The first pass consumed 699,000 and 701,000 a second, and a second pass 790,000 and 798,000, after 613,000. |

Records are now also encoded without Kafka's builder, in batches of up to 128 KiB. That took the port's thread from 0.97 and 0.99 CPU seconds to 0.85 in a first pass. Its effect on the rate was not separated from the machines' noise.

What remains:

- The pacer stops all reads for 100 ms every 3 s. A second pass had a slowest fetch of 86 to 104 ms, and took 0.1 to 0.3 s longer than Kafka's.
- A first pass takes 0.3 to 0.6 s longer than a second. It compiles the code, creates `checkpoints`, and starts the pacer at 200 MB/s; their shares were not measured.
- The topic's 16 heads were divided 3, 4, 4 and 5.
- A [gateway](../docs/gateways.md) still reads through a socket, with those refusals.

### Kafka produce

Nothing was changed. The producer keeps five requests of 64 KB in flight for each of four nodes, so its rate is 1,280 records for each request time, which was 8 to 10 ms.
At the head a batch waits 0.6 ms for its seal, 1.4 ms for the sync and 3.1 ms for the commit, with four nodes on one disk. Those 5.1 ms alone limit the rate to 250,000, which is below twice Kafka's better runs.

### Replay of a log among 64

`measure-interfaces INSTALLATION 3 replay:1 replay:64` reads through a subscription with TLS, with batches of 7 entries in the second case. Two passes gave 649 and 620 MB/s alone, and 354 and 386 MB/s among 64: 55 and 62%, for a target of 70%.
Nothing was changed. 386 MB/s are 54,000 disk requests a second, of the 90,000 that this disk serves (`many-logs.md`), and each of the 64 subscriptions ends after 13 MB.
