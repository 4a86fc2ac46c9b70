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
