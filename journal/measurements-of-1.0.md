# Measurements of 1.0 that the manual used to carry

These sections were moved here unchanged, except for their links. They describe development commits of 1.0, and were not repeated on 1.1.

## Command line

`testing/bench/time-interfaces` in a checkout measures this table and those of the HTTP API and the
Java client. It uses one log of the default local cluster, with 3 synced copies and no TLS.
Each cell is the range of three runs of commit 65fc8c9 on an 8-core AMD EPYC virtual machine with one ext4 disk.
Times here include the start of the JVM.

| Command | Seconds |
| --- | --- |
| `latest` | 0.45 to 0.54 |
| `append`, one line | 0.54 to 0.57 |
| `cluster status` | 0.84 to 0.94 |

| Command | 1,000,000 lines of 16 bytes, seconds | 200,000 lines of 1 KB, seconds |
| --- | --- | --- |
| `append` | 2.1 to 2.2 | 1.8 to 2.0 |
| The same `append` again | 2.3 to 2.7 | 1.9 to 2.5 |
| `read` | 0.7 | 1.0 |
| `read --json` | 0.9 to 1.0 | 1.3 to 1.4 |

## HTTP API

Measured with `curl`, by the method of the command line's timings. One connection sends one request at a
time, unless the row says otherwise.

| Request | Mean time or rate |
| --- | --- |
| `append`, 16 bytes | 1.2 ms |
| `append`, 16 bytes, 64 connections | 16,000 to 19,700 appends/s |
| `append`, 1 MiB | 6.6 to 7.6 ms |
| `append-batch`, 10,000 entries of 16 bytes | 28 to 29 ms |
| `append-batch`, 1,000 entries of 1 KB | 9.9 to 10.5 ms |
| `latest` | 0.6 to 0.7 ms |
| `entries`, 1,000 of 16 bytes | 2.5 to 3.7 ms |

Bulk reads of text from disk were timed at commit 8bacba3 on three local nodes, on 24 cores of a shared AMD EPYC virtual machine.
The reader discards the response. Each cell is the range of three runs, and rates count the bytes of JSON.

| Request | Mean time or rate |
| --- | --- |
| `entries`, 1,000 of 1 KB | 7.4 to 11.7 ms |
| `follow` from offset 0, 16 bytes | 229 to 350 MB/s |
| `follow` from offset 0, 1 KB | 375 to 458 MB/s |
| `follow` from offset 0, 1 MB | 483 to 600 MB/s |

## Java client

One client in a new JVM, by the method of the command line's timings. Rates are entries a second.

| Entries | Pipelined append | The same appends again | Replay by subscription | One append after those, p50 |
| --- | --- | --- | --- | --- |
| 1,000,000 of 16 bytes | 559,000 to 714,000 | 358,000 to 486,000 | 4.7 to 6.1 million | 0.9 to 1.0 ms |
| 100,000 of 16 bytes, shuffled ids | 34,000 to 110,000 | 303,000 to 321,000 | 1.2 to 1.7 million | 0.8 to 1.2 ms |
| 200,000 of 1 KB | 164,000 to 188,000 | 76,000 to 103,000 | 615,000 to 675,000 | 1.0 to 1.2 ms |
| 200 of 1 MiB | 531 to 579 | 775 to 1,219 | 682 to 884 | 5.0 to 5.9 ms |

Increasing request ids are fastest: any other new id costs the head a lookup.

## Controllers

Measured at commit `a3f4f40` on one 32-vCPU AMD EPYC virtual machine with one disk, which lost 0.3 to 0.7 cores to steal
time. Raft logs were synced, and TLS was off. `ControllerScaleBenchmark` runs 5 controller processes with the shipped JVM
options against simulated busy nodes that speak the real protocol. A poll is timed from its intended send time, in phases of
5 s. Polls sent while no leader is known count in the failover time instead.

```sh
./mvnw -pl runtime/controller-server -am test -Dtest=ControllerScaleBenchmark -Dsurefire.failIfNoSpecifiedTests=false \
  -Dnodes=1000 -Dlogs=1024 -Dseconds=5 -Dwarmups=2 -Dfailovers=1 \
  "-DjvmOptions=$(grep -hv '^#' server/src/main/resources/jvm/{common,controller}.options | xargs)"
```

| | Target | 300 nodes, 64 logs (one run) | 1,000 nodes, 1,024 logs (three runs) |
| --- | --- | --- | --- |
| Poll p99, steady | 10 ms | 2.5 ms | 5.7, 7.9, 8.1 ms |
| Poll p99, leader killed | 10 ms | 6.0 ms | 8.5, 8.7, **11.3** ms |
| Poll p99, 3% of the nodes lost | 10 ms | 3.2 ms | 7.3, 7.4, 9.3 ms |
| Leader killed, until polls are answered | | 225 ms | 275, 278, 314 ms |
| Nodes lost, from a report to its new epoch, median | | 9 ms | 33, 36, 39 ms |
| Nodes lost, until the last one is removed | | 94 ms | 181, 189, 195 ms |
| Nodes lost, until every chain has a replacement | 3 s | 1.7 s | 2.1, 2.1, 2.2 s |
| Cores of all five controllers, steady | 0.5 at 300 nodes | **0.55** | 1.32, 1.33, 1.35 |

Bold figures miss the target. A new leader answers all nodes at once, and collector pauses take 5 to 35 ms. No live node
was removed in these runs, and no node received two replacements. Nodes without replicas poll less often than these
simulated ones, so a cluster of 300 processes needs less controller CPU.

## Cost of TLS

Three alternating runs of `bench --workload testing/bench/workloads/tls.json --bootstrap ...` against `cluster start` with and without
`--secure`: 50,000 appends/s of 1 KB from 2,000 clients, with 3 readers a log and 3 synced copies on 4 nodes. All processes
shared one 32-core AMD EPYC virtual machine and its ext4 disk with other work, at a load average of 35 to 74. CPU time is the
nodes' total from `/proc`.

| | Plain | TLS on every connection |
| --- | --- | --- |
| Node CPU per append | 134, 136, 123 µs | 152, 156, 148 µs |
| Append p50 | 4.2, 3.8, 5.3 ms | 4.8, 4.9, 4.6 ms |
| Append p99 | 12, 10, 22 ms | 19, 15, 18 ms |

## Simulator

On commit 1db876c, 1,000,000 seeds ran without a failure, in about 5 core-hours of an AMD EPYC virtual
machine. [The journal](simulation.md#large-runs) lists the rare states that such a run reaches.
