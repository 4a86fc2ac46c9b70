# Measurements of 1.1.0 and of builds before 1.2.0

The manual carried these until it was measured again for the release. They cite about 15 commits, so they could not be compared with each other.
They are unchanged except for their links. [measurements-of-1.0.md](measurements-of-1.0.md) has older ones.

The first section has the cost of the correctness fixes of 1.1.0 and 1.2.0, up to the commits that it names. The other figures predate them, unless they name release 1.2.0.
Every member syncs before an append is acknowledged. Load is open loop, and latency counts from the intended send time. Payloads have
1 KiB, each log has three copies and three tailing readers, and all settings are defaults. Times are in milliseconds. No
[history check](../docs/benchmark.md#what-is-checked) found a violation; a table says so if its checks did not finish.

*Separate machines* are virtual machines that differ in speed by up to a factor of two. Their traffic passes through a tunnel that uses
their cores, and nodes have 4 cores unless a table says otherwise. *One machine* has 32 AMD EPYC cores and one ext4 disk for all processes;
`testing/bench/measure-local` repeats its workloads. Each table names the commit that it measured, or the one into which that was rebased.

## Cost of the correctness fixes

One machine, no TLS. Each cell is the median and range of three alternating runs.

| | 1.2.0 at `2c8be92b` | 1.1.0 |
| --- | --- | --- |
| `failover.json`, one log at 6,000/s: worst append when the middle pauses | 41 (34 to 47) | 33 (30 to 47) |
| The middle crashes | 26 (25 to 34) | 32 (27 to 37) |
| The tail is cut off | 37 (32 to 57) | 48 (26 to 59) |
| The head crashes | 40 (36 to 42) | 41 (34 to 51) |
| The head pauses | 66 (59 to 68) | 55 (52 to 57) |
| The controller leader crashes | 14 (13 to 14) | 18 (13 to 30) |
| `average.json`, 64 logs at 150,000/s: server CPU per append, µs | 78.5 (77.3 to 78.7) | 76.5 (75.9 to 76.7) |
| Its p99 | 50 (22 to 55) | 44 (33 to 58) |

A pause of the head and the CPU time are worse in every run. These workloads had one run of `2c8be92b`:

| Workload | Worst append |
| --- | --- |
| `rolling-restart.json` | 83 and 84 for the head, 101 for the tail and 43 for the controller leader. 643 for the middle, while the generator itself was up to 618 late |
| `sites.json`, 2,000/s without a delay between sites | 61 to 121 when a site is killed, wiped or cut off, and 684 when the controller leader's is cut off. 27 to 50 at its return |

The fixes mainly cost [waits after outages](../docs/guarantees.md#availability).

`300-processes.json` offers 150,000 appends/s to 300 nodes, which saturates the machine with both commits. No run had a violation.

| | With the fixes of 1.1.0, `145cdc0e` | Without, `c7801336` |
| --- | --- | --- |
| Thousands acknowledged each second, without a fault | 134 (101 to 143) | 137 (95 to 137) |
| During the faults | 89 (77 to 95) | 89 (71 to 98) |
| Worst append, s | 20 (18 to 24) | 27 (26 to 40) |
| Members removed without a fault | 7 (6 to 35) | 41 (25 to 43) |

## Full load

`full-size-by-parcel.json` with TLS: 400,000 appends/s from 20,000 devices, each of which appends to all 64 uneven logs. It ran on separate machines: 80 nodes of 8 cores,
72 [gateways](../docs/gateways.md) and 5 controllers of 4 (948 in all), and 56 load machines of 6. This is one run of release 1.2.0 at `29333836`, in which all 58 million appends were acknowledged.
[benchmark.md](../docs/benchmark.md#several-load-machines) has the commands.

| Phase of 10 to 25 s | Append p50 / p99 | Worst append within 2 s of the fault | In the whole phase | Worst delivery |
| --- | --- | --- | --- | --- |
| No fault, after a step from 150,000/s | 25 / 104 | | 479 | 844 |
| The busiest log's middle pauses for 200 ms | 25 / 89 | 252 | 253 | 375 |
| Another middle stutters | 25 / 92 | 240 | 281 | 319 |
| The busiest log's head freezes | 25 / 93 | 293 | 354 | 416 |
| Another head crashes | 26 / 98 | 254 | 311 | 252 |
| A gateway freezes | 25 / 101 | 304 | 305 | 434 |
| A gateway crashes | 26 / 94 | 278 | 369 | 383 |
| A tail and the controller leader crash | 26 / 97 | 453 | 455 | 485 |
| All devices reconnect | 27 / 229 | 823 | 823 | 549 |

On 38 of the 213 machines, the host took over a core at times. The controllers then moved roles away from such nodes, and waits of 300 to 500 occur without an injected fault.
A gateway's tunnel is full at about 27,000 packets a second each way. With 56 gateways and more packets for each append (`e9bd329e`), one of them saturated, and its devices waited 3.1 s.

## One log on separate machines

With TLS. Each cell lists three consecutive runs on one set of machines.

The first table is release 1.2.0: `hot-log.json` with 12,000 devices at 21,000/s, on four nodes of 8 cores. The columns used different machines.
In the second and third run of each, the host of one node took up to 4 of its cores. Only the first column has the rule that moves roles from such a node.

| Worst append in the phase | Through four gateways of 4 cores, `8fcc87fe` | Direct, `b47551f6` |
| --- | --- | --- |
| No fault | 79; 218; 39 | 115; 70; 113 |
| The middle pauses for 200 ms | 115; 140; 151 | 157; 209; 371 |
| The head freezes | 164; 156; 143 | 276; 2,261; 1,524 |
| The head crashes | 84; 101; 185 | 350; 5,308; 1,040 |
| A gateway freezes, or no fault | 154; 191; 252 | 39; 713; 5,210 |

| 6,000/s from 2,000 clients: worst append | Clients nearby, `0d98c40d` | Clients behind a 40 ms round trip (`depot-link.json`), `1d629c86`, unchecked |
| --- | --- | --- |
| No fault: p99 | 19; 18; 33 | 62; 60; 70 |
| Middle pauses | 51; 66; 88 | 125; 115; 121 |
| Middle's disk stalls | 64; 53; 51 | |
| Middle crashes | 97; 64; 62 | |
| Head crashes | 117; 99; 97 | 222; 264; 261 |
| The next head freezes, during a copy | 138; 146; 264 | 202; 279; 272 |

The next table has p50 in one unchecked run of each
version, with 2,500 clients.

| Appends/s | 21,000 | 25,000 | 29,000 | 33,000 | 37,000 |
| --- | --- | --- | --- | --- | --- |
| chainlog, `1d629c86` | 28 | 39 | 69 | 90 | 117 |
| 1.0.0 | 33 | 19 | 393 | 1,245 | 3,097 |

In ten minutes without faults at 6,000/s, 99.98% of appends committed on three copies and no history was copied, on separate machines
(unchecked) and on one of 8 cores.

## Failover on one machine

`failover-short.json`: one log, 6,000/s, 2,000 clients, no TLS. Each cell is a median and a range: three runs of `98845d16`, and three separate ones of 1.0.0.

| Worst append | chainlog | 1.0.0 |
| --- | --- | --- |
| Middle pauses | 30 (26 to 35) | 117 (114 to 125) |
| Middle crashes | 27 (25 to 28) | 21 (18 to 24) |
| Tail is cut off | 33 (29 to 35) | 108 (107 to 108) |
| Middle's disk stalls | 34 (31 to 34) | 141 (123 to 175) |
| Head crashes | 43 (35 to 73) | 141 (129 to 142) |
| Head pauses | 69 (64 to 71) | 128 (116 to 130) |
| Time until three copies again, over all faults | 53 to 186 | 129 to 1,902 |

| `gray-failures-short.json` with TLS: p99 from 1 s after the onset | chainlog, `429763ad`, three runs | 1.0.0, two runs |
| --- | --- | --- |
| No fault | 6.1 (5.0 to 6.2) | 4.9; 7.3 |
| The middle stutters | 6.7 (6.3 to 7.2) | 32; 32 |
| The tail's disk is slow | 4.8 (4.8 to 5.3) | 24; 23 |
| The middle's link is slow | 5.4 (4.7 to 5.5) | 24; 27 |
| The head's link to its clients is narrow | 5.3 (5.1 to 6.1) | 2,425; 2,408 |

## Cost and latency

No TLS. Each cell is the median and range of three runs that alternated with 1.0.0.

| `average.json` on one machine: 64 logs, 150,000/s, 20,000 clients | chainlog, `ae80121b` | 1.0.0 | Kafka 4.4, no sync |
| --- | --- | --- | --- |
| p50 | 6.8 (6.1 to 7.6) | 5.6 (5.2 to 6.5) | 57 (29 to 89) |
| p99 | 14 (12 to 18) | 12 (11 to 15) | 391 (274 to 553) |
| Server CPU per append, µs | 73 (72 to 75) | 71 (70 to 73) | 128 (123 to 131) |

These are unchecked windows of 3 to 4 s on a quiet host. One whole, checked pair at `98845d16` had 77 against 71 µs, and a p99 of 16 against 13;
five more pairs met an overloaded host. p99 stays under 10 up to 60,000/s, and with 1.0.0 up to 100,000/s. The longest garbage collection pause
was 7.5, against 14. [Kafka's](../docs/benchmark.md#kafka) runs were made separately, on a machine of the same kind.

| All processes on 8 cores, `a5ab4a29` | chainlog | 1.0.0 |
| --- | --- | --- |
| One log, 6,000/s, 2,000 clients: CPU per append, µs | 368 (362 to 383) | 423 (402 to 440) |
| Its p50 | 4.2 (3.4 to 4.2) | 2.5 (2.1 to 3.1) |
| Its p99 | 11 (6.3 to 13) | 11 (7.9 to 12) |
| Its bytes written per byte stored | 1.9 | 3.0 (2.9 to 3.1) |
| One log, 500/s: p50 | 2.4 (1.8 to 2.5) | 2.2 (1.9 to 2.7) |
| 4,096 idle logs on four nodes, cores | 0.23 (0.22 to 0.28) | 4.0 |
| Replay through the Java client, MB/s | 1,005 (960 to 1,036) | 909 (616 to 1,011) |
| `chainlog read` of 2 GB, MB/s | 590 (560 to 680) | 630 (580 to 690) |

At 6,000/s, `round-interval=0` restores the p50 of 1.0.0, for about two thirds more CPU time.

## Beside BookKeeper

BookKeeper 4.18.2 and `1d629c86`, alternating, with all processes on 8 cores: 6,000/s, no TLS and no readers. BookKeeper has one client. Each cell has
the median of two or three runs on each of two machines.

| | chainlog, 2,000 clients | chainlog, 1 client | BookKeeper, 3 acknowledgements | BookKeeper, 2 |
| --- | --- | --- | --- | --- |
| p99 | 6.2; 8.2 | 4.4; 2.7 | 5.4; 2.2 | |
| Server CPU per append, µs | 399; 344 | 527; 455 | 397; 345 | |
| A follower pauses: worst append | 41; 38 | | 222; 215 | 11; 5.7 |
| A follower crashes | 67; 59 | | 193; 254 | 61; 56 |
| A follower stutters: p99 | 13; 6.2 | | 33; 33 | 4.5; 3.4 |
| The head crashes, or a writer changes without detection | 135; 83 | | 182; 55 | 174; 105 |

## Storms and overload

With TLS. Each cell lists all runs. The first two tables alternate the versions on one machine.

`testing/bench/measure-overload --capacity 10000` confines four nodes to one core, with 1,500 clients, 8 logs and one reader. Two more such clusters ran beside it on other cores.

| | 1.2.0 at `5c79e055` | 1.1.0 |
| --- | --- | --- |
| Seconds to drain after a 3 s outage and a reconnect at 7,000/s | 14; 14; 15 | over 16; 12; over 16 |
| Thousands acknowledged each second, of 10 offered | 9.6; 9.2; 9.6 | 14.0; 9.9; 10.4, with the outage's backlog |
| Of 20 | 17.0; 16.6; 16.3 | 10.7; 8.3; 11.7 |
| Of 40 | 22.6; 20.6; 22.8 | 13.9; 14.0; 9.6 |
| Members removed without a fault | 0; 0; 0 | 5; 6; 8 |
| New epochs under load | 5; 0; 1 | 24; 25; 27 |

Two of the seven epochs were handovers after the reconnect, and the others were the balancer's. At 11,200/s neither version drained within 16 s.

| `storm.json` with 3,750 clients and 6,000/s, which leaves the machine half idle | 1.2.0 at `5c79e055` | 1.1.0 |
| --- | --- | --- |
| Worst append when a head crashes and all clients reconnect | 1,036; 881; 987 | 2,327; 971; 893 |
| When their network fails for 3 s | 3,391; 3,588; 3,408 | 3,604; 3,391; 3,375 |
| Members removed without a fault | 0; 0; 0 | 0; 0; 0 |

Other tenants loaded the host in the first run of 1.1.0. In the same series, `average.json` without TLS cost 78.0; 77.2; 69.7 µs of server CPU per append against 76.3; 76.2; 76.4,
with a p99 of 20; 46; 119 against 88; 16; 266.

| Case | Method | Result |
| --- | --- | --- |
| A head with 5,000 clients crashes | One machine, `6d3063db` | Worst append 105; 57; 66 |
| A head crashes, 15,000 clients reconnect at 100,000/s, and their network fails for 3 s | `storm.json`, one machine, `98845d16` | Worst append 13.2; 13.4 s, and a third run did not finish. The load saturates the machine before the first fault, and the generators were up to 5.7 s late at p99 |
| Four times saturation, from 16 clients | Separate machines, `1d629c86`, unchecked | Goodput 78 to 112% of the best closed loop in eight runs. A light client's p99: 259; 126; 78; 111 |
| One log's chain is frozen for 15 s | 8 cores, `1d629c86` | Another log's p99: 17; 35; 17, after 14; 33; 23. It reaches 196 to 255 when the frozen log resumes |
| A link of 64 kbit/s | `slow_mobile_link.py`, `1d629c86` | 89 to 92% of the link at 600 ms, and 78 to 82% at 1,000 ms |

## Replacement

At 6,000 appends/s, commit `fba94539`. [Sizing](#logs-of-2-tb) has failovers, joins and trims at production's size.

| Case | Method | Result |
| --- | --- | --- |
| A rack with four replicas is lost, with two spares. A copy's target and source restart | 14 separate machines of 2 cores, TLS, logs of 1.9 GB under retention, one run | Two logs were whole after 82 s, and the others 75 s after nodes were added. 0.99 times a log's bytes were copied. Worst append 1.3 s |
| A copy without a cap | `unlimited-copy.json`, 8 cores, three machines | 350; 540; 510 MB/s, or 40 to 45% of the disk. p99 is 1.8; 2.3; 3.9 times steady |
| The same on separate machines | TLS, one unchecked run | 78 MB/s of a link of 135. p99 is 1.5 times steady |
| The head crashes; pauses, while both followers copy | `copying-followers.json`, 8 cores | Worst append 86 to 627; 305 to 721. On a whole chain: 500 to 725; 165 to 389 |
| Retention | `retention.json`, 8 cores | p99 is 0.94; 1.08; 1.21 times steady |

## Archive

`testing/bench/measure-archive` on one machine, with release 1.2.0: six synced nodes on one disk, and 64 logs, of which the busiest has 21% of the events.
**MinIO stored to tmpfs**, over HTTP, in place of a separate store. Cells list three runs. Rates count uncompressed bytes, and include the start of a new process.

| `--events 3000000` | `json`, which compresses to 19% | `random` |
| --- | --- | --- |
| One archiver on a backlog of 3.1 GB, MB/s | 417; 372; 382 | 206; 201; 193 |
| Its CPU s/GB, and highest memory | 17 to 18, 946 MiB | 26 to 28, 965 MiB |
| `chainlog read` of 0.6 GB from the nodes' disks, MB/s | 422; 350; 328 | 356; 379; 376 |
| From MinIO through a node, first read | 213; 231; 213 | 188; 141 (two runs) |
| With `--archive` | 304; 268; 262 | 227 (one run) |
| `curl` downloads the same objects, stored MB/s | 822; 690; 777 | 860 (one run) |
| `read --archive --key` with 3; 8; 6 hits: share of the 116 MB of that one log | 0.53%; 0.80%; 0.69% | |

| 150,000 appends/s for 20 s, with one tailing reader | And an `archiver` | And a second `reader` |
| --- | --- | --- |
| Thousands acknowledged each second | 133; 143; 150 | 118; 150; 150 |
| Append p99 | 5,407; 2,703; 176 | 14,549; 66; 2,736 |
| Highest lag, s | 23; 23; 34 | |

This rate saturates the shared disk with or without an archiver. At 50,000/s, the p99 rose from about 25 to 45 during an archiver's first uploads.

## Operations

Three racks of two separate machines, with TLS and 3,000 appends/s from 1,000 clients to 16 logs, at commits `cdcef6d5` to `1f6e3599`.

| Operation | Result |
| --- | --- |
| A rolling restart, a rack at a time in maintenance | Worst append of six runs: 67; 74; 116; 126; 138; 246 |
| A rack freezes and is killed, with nodes of 2 cores | Worst append 963, in one run |
| A process returns with a new address, on loopback | Found after 0.4 to 2.8 s |
| A scrape of the metrics every 15 s | At most 0.4% of a process's CPU time |
| Memory of all local processes (PSS) | `cluster start` 1,533 MiB, `demo` 1,863 to 1,924 MiB |

## HTTP and the disk queue

`testing/bench/measure-interfaces INSTALLATION 2`: closed loops on one log, with three nodes on one machine, TLS, and windows of 2 s after a warm-up of 2 s. Each cell lists three alternating runs, without a history check.

| A second | 1.2.0 at `04e6a7bf` | Before its tuning, `9087b810` |
| --- | --- | --- |
| Appends to one node, each on a new HTTPS connection | 1,890; 1,870; 1,923 | 497; 545; 460 |
| Thousand entries of 16 bytes, in HTTP batches from 8 callers | 365; 380; 335 | 395; 265; 310 |
| From one Java client | 411; 377; 402 | 427; 412; 473 |
| Thousand entries of 1,000 bytes, in HTTP batches | 143; 147; 147 | 135; 136; 137 |
| From one Java client | 299; 341; 326 | 351; 339; 375 |
| Events of 1,000 bytes that 16 threads store in a disk queue | 8,757; 7,596; 7,582 | 1,171; 954; 1,096 |

## Stock Kafka clients

`testing/bench-kafka/compare-stock-clients` at `5b8d75ec`: Kafka's performance tools, one Java producer with `linger.ms=0`, records of 1,000 bytes,
16 partitions and four servers on one machine, without TLS. Each cell lists three alternating runs; other tenants loaded the host in the third.
The rows marked * are from a later series, with `--only throughput` at `1b94a801`.

| | chainlog, synced | Kafka 4.4, not synced |
| --- | --- | --- |
| Produced a second, batches of 2 KiB | 32,500; 35,700; 38,000 | 15,500; 22,100; 19,800 |
| Batches of 16 KiB* | 173,000; 173,000; 182,000 | 109,000; 151,000; 159,000 |
| p99 at 5,000/s | 9; 7; 7 | 9; 9; 6 |
| p99 at 40,000/s | 8; 6; 48 | 16; 11; 15 |
| Consumed a second* | 599,000; 573,000; 615,000 | 876,000; 889,000; 878,000 |
| Worst wait when a leader is killed | 47; 146; 235 | 10,106; 9,517; 10,464 |

A paused leader costs the client's own timeout, which is 30 s in Java.

## Sites

`chainlog bench --workload testing/bench/workloads/sites-delay.json`: 9 nodes, 9 controllers and the load on one 32-core AMD EPYC machine with one disk, which was about 55% busy.
40,000 appends/s of 1 KB, synced, with TLS, no standbys and 2 ms each way between all nodes. Controllers had no delay among themselves. Two runs; both histories passed, and no member was removed without a fault.

| Phase | Worst append, ms | Target | Worst delay of the load generator, ms |
| --- | --- | --- | --- |
| No fault | 885; 459 | | 864; 428 |
| A site is killed with the controller leader | 897; 340 | 1,000 | 877; 229 |
| Its six processes restart on that machine | **672; 1,294** | 300 | 453; 946 |
| A site is cut off | 206; 975 | 1,000 | 166; 266 |
| It returns | 205; **317** | 300 | 182; 281 |
| A site is cut off with the leader | 803; 778 | 1,000 | 205; 170 |
| It returns | 94; 234 | 300 | 76; 211 |

The generator's own delay is part of each figure, so these runs do not show whether a restart meets its target on separate machines.
A return copied 0.95 to 1.04 times the bytes that were appended while the site was absent, after outages of 6 to 17 s.

`sites.json` also empties a site.

## Logs of 2 TB

No 2 TB log was built. These figures are from the store alone (`ScaleBenchmark` in the `storage` tests), with 16-byte
payloads and data files of 1.5 MB, so that the larger log has the file count of a 2 TB log. Each range is three restarts
with the page cache dropped and `-Xmx128m`, on a shared 32-core AMD EPYC virtual machine with one virtual disk and ext4.

| | 30 million entries | 300 million entries | 2 billion, **extrapolated** |
| --- | --- | --- | --- |
| Data files | 830 | 8,236 | about 8,200 of 256 MiB |
| Start of the JVM to writable | 0.57 to 0.67 s | 0.81 to 1.01 s | 1 to 3 s |
| Resident memory after lookups, a replay and a copy | 192 to 204 MiB | 197 to 199 MiB | the same |
| Open descriptors, at most | 84 | 84 | about the same |
| Cold point read, p50 | 0.5 ms | 0.4 to 0.6 ms | the same |
| Retry of the first request, as the process's first lookup | 31 to 52 ms | 75 to 138 ms | a few more disk reads |
| Retry of a random request, p50 | 1.5 to 2.0 ms | 2.0 to 2.2 ms | a few more disk reads |

Memory and restart time depend on the file count. A restart also replays the last data file, which took 0.5 to 2.2 s for 256 MiB.

| With the metadata of a 2 TB log, at 6,000 appends/s of 1 KB | Result | Method |
| --- | --- | --- |
| Worst append at a head's crash, without a standby | 40 to 212 ms; 36 to 176 ms for a new log | `testing/bench/measure-aged-log 100 --terms 10000 --hints 200000000`, on two 8-core virtual machines at commit `fba94539`. A third, on a busy host, was up to seven times slower. |
| p99 of the store alone, also during trims and deletions | 1.1 to 5.3 ms; 8.7 to 14 ms beside an unpaced copy | `ProductionSizeBenchmark` with 500 million hints, on three 4-core virtual machines. It does not show the cost of freeing 2 TB. |
| New ids out of order, with the client index evicted from the page cache | 11,000 to 15,000 a second on the 32-core machine; 2,600 to 4,000 on 4-core ones with unfinished merges | The store alone |

## librdkafka's test suite, before 1.2.0

Of the 104 broker tests in librdkafka 2.14.2's own suite (`TEST_KAFKA_VERSION=2.4.0 ./test-runner -L`), 76 pass, 24 need an unsupported feature,
and 4 skip themselves. Those runs had both `kafka-allow` settings on, and a library changed to create each topic that a broker would create automatically.

| Tests | Need |
| --- | --- |
| 0055\*, 0061\*, 0098, 0103, 0129, 0137\* | Transactions |
| 0011\*, 0077 | Compaction, which that release lacked |
| 0044, 0069, 0112, 0113\*, one of 0045 | Added partitions |
| 0052, 0054, 0059 | The producer's timestamps, which that release did not store |
| 0109\*, 0115, 0119 | ACLs |
| 0099\*, 0140\* | A commit past the end of the log |
| 0081; 0092; 0003 | Replica assignment, ACLs and other administration; AlterConfigs; a key of 99,000 bytes |
| Skipped: 0097; 0101; 0126; 0142 | Client certificates; fetches from followers; OAuth; reauthentication |

\* The test passes without the case that needs the feature, or with records written before the commit.
