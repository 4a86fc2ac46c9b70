# Performance

Figures for commit `657c7d1` on one machine. See also [failover](failover.md), [separate machines](real-machines.md), the
[cost of TLS](../measurements-of-1.0.md) and the [command line's timings](../measurements-of-1.0.md).

## Method

Nodes, controllers and load generators share one otherwise idle virtual machine with 32 vCPUs (AMD EPYC) and one virtual
ext4 disk. chainlog syncs on every member before it acknowledges. Load is open loop, latency counts from the intended send
time, and [every run checks its history](../../docs/benchmark.md#what-is-checked). No run had a violation.
Unless a row says otherwise there are 6 nodes, 20,000 clients, 64 logs, 1 KiB payloads, 3 copies and 3 readers a log.

```sh
bin/chainlog bench --workload testing/bench/workloads/compare.json --report chainlog.json
testing/bench-kafka/run --workload testing/bench/workloads/compare.json --report kafka.json
testing/bench/plot_latency.py chainlog.json kafka.json > latency.svg
```

Two properties of the machine shape the results:

- **The disk slows down.** Six writers of 4 MiB with `fdatasync` get 2.5 GB/s for the first 13 GB and 440 MB/s after that.
  Three copies of 143,000 appends/s use all of the lower rate, so every higher rate here lasts only for such a burst.
- **The host has other tenants.** *Steal* is the share of the machine's time that they took, averaged over a run with its
  start and its check. A few percent can double p99.

## Targets

| | Target | Measured | Kafka, no sync | Result |
| --- | --- | --- | --- | --- |
| Highest tested rate with p99 <= 10 ms | 250,000/s, 7 times Kafka | 50,000/s in two runs of three | 25,000/s in one run, 10,000/s in two | **Missed** |
| Append p99 at 150,000/s | 5 ms, a tenth of Kafka | 14.9 ms | 391 ms | Ratio met; 5 ms **missed** |
| Delivery p99 | append p99 + 2 ms | below append p99 up to 150,000/s | | **Missed** at 250,000/s in two runs of three |
| Server CPU per append at 150,000/s | 44 µs, a third of Kafka | 73 µs | 128 µs | **Missed** |
| Saturation | 400,000/s, or 90% of the disk | 398,000/s for 12 s, then about 160,000/s | 75,000 to 200,000/s | Met until the disk slows down |
| Bulk appends | 90% of the disk, divided by three | 711 MB/s, then 670 MB/s | | **Missed**: 85% of the burst rate |
| One log | 200,000/s | 199,800/s of 200,000 offered | | Met |
| p50 at a low rate | 1.5 times one sync and the hops | 2.0 ms at 100/s; 1.8 ms at 1,000/s | | **Missed** |
| [Replay](replacement.md#replays) | 1 GB/s | 832 to 1,074 MB/s | | Met in two runs of three |
| Query p50 at a low rate | 1 ms | 0.9 ms at 100 appends/s; 1.0 ms at 1,000/s | | At the limit |
| Twice the saturation rate | 90% of the maximum, bounded memory | 303,000/s; 2.3 GiB a node | | Memory met; rate **missed**: 76% |

The low-rate limit is about 1.3 ms: three members take 0.33 ms to sync on one disk, and a query's four hops take 0.5 ms.
The query figure mixes latest-offset queries and point reads.

## Beside Kafka

![Append p99 against throughput](latency.svg)

`compare.json`: the median and range of three alternating runs, with 3 to 6 s at each rate and 1 to 7% steal. The plot shows the third pair.
Kafka 4.4.0 does not sync; [its settings](../../docs/benchmark.md#kafka) are in the benchmark's page.

| Offered/s | chainlog p50 ms | p99 ms | Delivery p99 ms | CPU µs | Kafka p50 ms | p99 ms | CPU µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000 | 2.1 | 7.5 (3.7 to 8.2) | 7.4 | 616 | 2.8 | 8.3 (6.4 to 27) | 1,544 |
| 25,000 | 3.1 | 8.4 (5.9 to 10.5) | 8.0 | 295 | 4.5 | 19 (9.7 to 57) | 693 |
| 50,000 | 3.6 | 7.5 (7.0 to 15) | 7.3 | 177 | 7.6 | 47 (44 to 410) | 348 |
| 100,000 | 5.5 | 12 (10.2 to 14) | 12 | 106 | 36 | 362 (97 to 954) | 178 |
| 150,000 | 8.0 | 20 (15 to 23) | 19 | 76 | 799 | 2,818 (1,004 to 3,129) | 122 |
| 250,000 | 15 | 99 (68 to 102) | 129 | 48 | 1,720 | 4,391 (4,227 to 12,190) | 94 |

With `--flush`, Kafka syncs as chainlog does. It then acknowledged at most 1,330 appends/s in one run of `sweep-low.json` with 26% steal, where
chainlog held all 10,000/s with 15%.

`average.json`, 150,000/s for 8 s, in three alternating runs. The tag `baseline` ran with its own generator, whose stalls
are most of its p99, and had 3, 0 and 21 unnecessary removals.

| | p50 ms | p99 ms | CPU µs per append | Node RSS GiB | Steal, % |
| --- | --- | --- | --- | --- | --- |
| chainlog | 5.9, 5.4, 8.3 | 14.2, 14.9, 21.4 | 74, 73, 71 | 2.2 | 0.6, 0.5, 1.9 |
| chainlog `baseline` | 5.1, 598, 5.2 | 159, 901, 194 | 81, 78, 80 | 0.7 | 0.5, 10.5, 0.2 |
| Kafka, no sync | 57, 89, 29 | 391, 553, 274 | 128, 123, 131 | 4.4 | 1.1, 2.5, 0.2 |

## Other workloads

One run a file. `wide-clients`, `many-retries` and `two-copies` were not used for tuning. Every append was acknowledged in the end, and no
run had an unnecessary removal.

| File in `testing/bench/workloads/` | Load | Acknowledged/s | p50 ms | p99 ms | Steal | Notes |
| --- | --- | --- | --- | --- | --- | --- |
| `smoke` | 6,000/s and a head kill | 5,997 | 1.6 | 26 | 0% | Worst wait 121 ms |
| `steady` | 150,000/s for 20 s; 250,000/s for 15 s | 149,966; 249,949 | 5.4; 7.1 | 13; 19 | 0% | |
| `peak` | 400,000/s for 20 s | 301,419 | 86 | 14,746 | 1% | The disk's lower rate after 12 s |
| `overload` | 800,000/s for 8 s | 302,897 | 5,014 | 20,840 | 3% | |
| `by-parcel` | 150,000/s, 64 logs a client, two faults | 150,072 | 18 | 954 | 5% | See [storms](failover.md#storms) |
| `wide-clients` | 60,000/s, 200 logs, 9 nodes | 59,982 | 5.9 | 165 | 0% | The generator was 142 ms late at p99 |
| `many-retries` | 50,000/s, a fifth sent twice | 50,036 | 6.6 | 24 | 3% | |
| `two-copies` | 15,000/s; with a head kill | 15,038; 15,063 | 2.2; 2.6 | 6.5; 89 | 0% | Worst wait 197 ms |
| `tiny-payloads` | 16 bytes: 300,000/s; closed loop | 299,422; 1,538,995 | 9.9; 19 | 35; 49 | 4% | Delivery p99 33 ms; 1.6 s |
| `large-payloads` | Up to 1 MiB, 300/s | 299 | 7.1 | 21 | 0% | |
| `sparse-ids` | 100,000/s | 99,867 | 4.7 | 14 | 1% | |
| `shuffled-ids` | 100,000/s | 99,998 | 6.2 | 16 | 1% | |
| `gateways` | 40 clients, 200,000/s | 199,861 | 9.3 | 32 | 4% | |
| `many-clients` | 60,000 clients, 2,000 reconnects/s | 25,001 | 3.6 | 10.4 | 1% | |
| `many-queries` | 30,000 queries/s, 4 copies | 29,968 | 3.3 | 7.8 | 1% | Query p99 4.1 ms |
| `low-rate` | 100/s; 1,000/s | 97; 994 | 2.0; 1.8 | 6.9; 6.3 | 0% | 3 nodes, 1 log |
| `one-log` | 100,000/s; 200,000/s | 100,121; 199,776 | 8.0; 18 | 19; 95 | 6% | 3 nodes |
| `bulk` | 16 KiB, closed loop, two phases | 43,388; 40,870 | 96; 93 | 141; 399 | 0% | No readers |

These files ran while the host took up to a third of the machine, so they show a cluster that is short of CPU.
[The journal](../node-threads.md#release-figures) has their figures with a quiet host, at an earlier commit.

| File in `testing/bench/workloads/` | Load | Acknowledged/s | p50 ms | p99 ms | Steal | Notes |
| --- | --- | --- | --- | --- | --- | --- |
| `many-logs` | 100,000/s, 1,024 logs | 95,755 | 24 | 1,171 | 20% | |
| `heavy-skew` | 150,000/s, 500 reconnects/s | 94,988 | 3,047 | 16,515 | 28% | |
| `cold-reads` | 20,000/s, 7,000 queries/s, 2 replaying and 50 stalled readers | 16,349 | 4,456 | 7,995 | 27% | Query p99 18 s |
| `replay` | One reader of 3 GB | 1,013 | 9.0 | 67 | 11% | 420 MB/s |
| `bursts` | Two steps to 120,000/s | 103,398; 107,100 | 311; 295 | 1,311; 803 | 31% | |
| `fan-out` | 20,000/s, 40 readers a log | 16,851 | 815 | 1,540 | 34% | |
| `long-chains` | 10,000/s, 5 copies, up to 16 KiB | 9,777 | 245 | 578 | 32% | |

## What limits it

1. **Wake-ups and loopback sends.** Socket calls, wake-ups and the writer take 60% of the nodes' CPU time. The nodes
   use 9 cores at 50,000/s and 12 at 250,000/s, so CPU per append is not a marginal cost. The generators use 8 more at 150,000/s.
2. **One disk for six nodes.** It serves their syncs in turn, so a sync takes 1.0 to 1.4 ms at 150,000/s, and an append
   waits for two to three of them.
3. **Interleaved logs.** Logs share files, so [replaying](replacement.md#replays) one of many busy logs takes many small reads.

[The journal](../node-threads.md) has the breakdown and each change's gain.
