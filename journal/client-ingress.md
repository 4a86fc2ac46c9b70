# Rounds, handshakes and the collector

**Problem.** A 4-core head with TLS and 2,500 clients saturated near 21,000 appends/s, the busiest log's normal peak.

## Rounds

A minimal chain costs about 1.1 ms of CPU time for each batch and 29 µs for each append. With many active connections, the client loops now poll at
the same multiples of 2 ms, and the last one wakes the core, so a round is one batch. Responses are sent at once. The criterion is the number of
distinct connections and not the rate, because a few clients that each wait for their answer reach a high rate and would only be slowed.

Their effect alone at a low rate is **not measured**. One log at 6,000/s from 2,000 clients on one machine, in three alternating runs of 1.0.0 and a build with
rounds and many other changes, went from 460 to 380 µs of CPU time for each append. Its p50 rose from 1.5 to 2.9 ms, and its p99 from 3.4 to 5.2 ms to 5.9 to 8.0.

I expected rounds to raise a head's capacity. They did not. One log ran on separate 4-core virtual machines with TLS, 2,500 clients and three tailing
readers, and every member synced. Its rate rose in steps of 8 to 10 s. Cells are p50 / p99 in ms on three sets of machines; rows are runs in
their order. The history check was cut short in every run on these machines.

| Build | 21,000/s | 32,000/s | 42,000/s |
| --- | --- | --- | --- |
| Rounds at every rate | 31/104, 16/70, 39/216 | 167/1,491, 25/172, 461/14,549 | 47/449, 35/301, 4,522/11,928 |
| No rounds | 22/389, 10/20, 23/67 | 54/520, 14/179, 33/69 | 216/1,950, 22/70, 53/181 |
| Rounds at every rate | 29/463, 24/204, 38/483 | 45/121, 29/389, 129/14,287 | 84/305, 28/80, 5,767/14,287 |

The cluster chose different members in each run, so single cells prove little. But the head used no less CPU time with rounds: at these rates appends
already form large batches while they wait for a sync. Rounds therefore apply only up to 12,000 appends/s on a node.

## Collector

Other machines, the same load, one run each, with rounds and before the [starvation fix](admission.md#appends):

| | Longest pause, ms | p50 at 21,000/s | At 32,000/s | At 42,000/s |
| --- | --- | --- | --- | --- |
| 1.0.0, with G1; two sets saved no figures in time | 57 | 102 | 1,090 | 2,327 |
| G1 | 36, and 47 in another run | 38, 56, 44 | 319, 129, 91 | 126, 330, 193 |
| Shenandoah (**chosen**) | 2.5, and 1.5 in four later runs | 34, 31, 41 | 48, 285, 45 | 137, 762, 137 |

Pauses are the last four of each node. G1 copies the batch cache inside its pause, which now lasts longer than the timeout that removes a member.
An off-heap ring of batches would avoid that too, but changes every user of a batch. [Earlier single runs](node-threads.md) had
15 to 19% less throughput with Shenandoah on a saturated machine; that was not measured again. A JDK without it uses G1.

## Profile

The head at 21,000/s with TLS, from async-profiler on a shared machine, in µs for each append:

| Threads | µs | Of which |
| --- | --- | --- |
| Client loops | 30 | `send` 11, `recv` 3, BoringSSL 5, Netty 7, epoll 1 |
| Core | 9 | No call site above 0.6 |
| Writer | 2 | |

A loopback `send` includes the receiver's TCP input. What remains is one request and one reply packet for each append, so I expected more capacity from ingress
on more than one machine. [It did not pay](forwarded-appends.md).

## TLS handshakes

Thread CPU time of handshakes in memory, on a shared machine. Cells are two runs of 1,200 handshakes, or 400 for the JDK, after a warm-up run.

| Server | Server µs | Bytes sent |
| --- | --- | --- |
| BoringSSL, P-256 certificate, default key exchange (**kept**) | 285, 356 | 2,225 |
| The same, resumed with a ticket | 239, 293 | 1,803 |
| X25519 only | 198, 247 | 1,137 |
| Without delegated tasks | 290, 430 | 2,225 |
| RSA-2048 certificate | 906, 1,302 | 2,820 |
| The JDK's provider | 1,863, 1,323 | 978 |

I expected resumption to save most of a handshake. It saves a sixth, because it still exchanges keys. X25519 alone saves 30% and gives up the default's
post-quantum protection, so it was not used [at first](reconnect-storm.md). 2,500 handshakes cost 0.8 s of a core either way. They therefore run on separate threads, and clients
connect to the head's successor in advance.

## Rounds alone, measured later

One log at 6,000/s from 2,000 clients at 44894f89, medians of three runs: p50 2.8 ms, p99 5.4 ms and 349 µs per append with rounds;
1.6 ms, 3.6 ms and 610 µs without. 1.0.0 had 1.5 ms, 4.2 ms and 449 µs. Rounds stay on: 1.3 ms is small beside the 8 ms that an append takes on separate machines.
