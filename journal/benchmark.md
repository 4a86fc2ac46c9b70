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

## Details behind docs/benchmark.md (1.2.0)

### Faults

| `action` | Effect |
| --- | --- |
| `isolate` | Holds the traffic `from` `all`, `controllers`, `nodes` or `clients`, in both directions, as TCP does in a partition. The process does notice when a peer closes a connection. |
| `stutter` | SIGSTOP for `pause_ms` of every `period_ms`. |
| `slow_network` | The traffic with `from` takes `delay_ms` longer each way, or shares `mbit_per_s` each way. The server sees the queue only as a full 4 MiB send buffer. Nodes only. |

`at_s` counts from the start of the first phase. `duration_s` defaults to 0.2, except for `kill` and `stop`. With
`"when_whole": true` a fault, and all after it, wait until earlier faults have ended, every chain is whole and every running controller has caught up.

A `target`, or a list of them, is resolved when the fault fires: `head:L`, `middle:L`, `tail:L`, `syncing:L` or `chain:L`, where
`L` is `hottest`, `random` or an index; `node:random` (distinct members of chains) or `node:all`; `gateway:random` or `gateway:all`, for `kill`, `stop`, `pause` and `stutter`; `controller:leader`,
`controller:follower`, `controller:majority` or `controller:all`; `site:NAME`, or `site:leader` for that of the controller leader, with all its nodes and controllers. A target that does not resolve within 10 s fails the run.
That time starts once the processes that earlier faults restart accept connections, or after 60 s.

For `rollback`, `slow_disk`, `full_disk`, `isolate` and `slow_network`, the processes start from a main class in `bench` that wraps the production
server's directory and sockets. The server itself has no fault switches.

#### What is checked

After the last phase, the run waits for repairs and reads every log from offset 0 on every serving member. Ids and payloads
derive from the seed, so each reader verifies every byte. Everything else is compared with that read-back.

| Promise | Check |
| --- | --- |
| P1 | Every acknowledged append is at its offset. |
| P2 | No pair of ids occurs twice in a log, and every duplicate gets the original offset. |
| P3 | Every member, subscription and point read returns the same entries, without gaps, and each entry was sent by a client. |
| P4 | A read or latest-offset query reflects all that its own process had seen before it started. Nothing that was delivered or counted is missing from the final log. |
| P5 | A refused append is not in the log. An acknowledgement without enough members shows only if the entry is then lost, as a violation of P1. |
| P6 | No offset is acknowledged for two appends. What a node believes is not visible to clients; the simulator checks it at every step. |
| P7 | Each client's offsets in a log increase in submission order. |

### Report

| Field | Meaning |
| --- | --- |
| `completed`, `violations`, `errors`, `warnings` | One violation per broken rule, with its count and first operations. An error means that the run or its check is incomplete, or that a server exited by itself. |
| `unacknowledged`, `checked` | Totals over all phases. |
| `phases`, `unmeasured_phases` | Rates; `append_ms`, `delivery_ms` and `read_ms` with `p50`, `p99`, `p999` and `max`; `worst_log_append_p99_ms`, `median_log_append_p99_ms` and `busiest_log_append_ms`. `acknowledged_per_s` counts the acknowledgements that arrived during the phase. |
| `phases[].generator_delay_ms` | How late the generator itself was. If it is near `append_ms`, the load machine is the bottleneck. |
| `phases[].server_cpu_us_per_append`, `node_rss_mib_max`, `controller_cpu_cores` | From `/proc`, user plus system. Null with `--bootstrap`. |
| `phases[].gateway_cpu_us_per_append` | The gateways' part of that. With `--bootstrap` it comes from the metrics at their advertised HTTP addresses. |
| `phases[].reconfigurations`, `unnecessary_removals` | New epochs; members removed without a fault from this run. With `--bootstrap` that includes faults from outside. |
| `phases[].full_length_fraction` | The share of appends that committed on `chain_length` members: each log's time in such epochs, weighted by its appends. |
| `faults[].append_max_ms`, `affected_append_p99_ms`, `client_resends` | Over the appends due from the fault until the next later one. The affected logs are those whose chain held a target, or all if none did. |
| `faults[].affected_append_max_ms` | The worst of the affected appends. It and `affected_append_p99_ms` leave out an append that was due in the interval's last 20 ms and still unanswered at its end, because the next fault delays it. `append_max_ms` includes it. |
| `faults[].busiest_log_append_max_ms`, `delivery_max_ms`, `generator_delay_max_ms` | The worst affected append of log 0; the worst delivery and generator delay in the interval's seconds. |
| `faults[].full_length_after_ms`, `fully_copied_after_ms`, `copied_bytes` | From the controller's status, polled every 40 ms. Null if a chain never recovered. |
| `timeline` | Rate, p50, p99 and maximum for each second. |
| `long_waits` | For each log and tenth of a second, the appends that waited 100 ms or more: their count, the worst wait and when it was due. At most the worst 1,000. |
| `reconfigurations` | Each new epoch, with its time and reason. |
| `resources` | Memory, threads and descriptors of the largest node and controller over time. |

`testing/bench/plot_latency.py REPORT... > plot.svg` plots p99 against throughput, one line per report.
`testing/bench/measure-overload` measures goodput and the drain after an outage on saturated nodes.
`testing/bench/measure-local [WORKLOAD...]` runs each workload three times and prints medians and ranges. `--executable` selects another version.

### A test cluster on real machines

Unpack the tarball on every machine. On a private test network, start the servers without security; otherwise follow
[operations.md](../docs/operations.md#deploy).

```sh
bin/chainlog controller run --id c0 --data-dir /data/chainlog --insecure --bind-host 0.0.0.0 \
  --peers c0=ctl-0:7410:7411,c1=ctl-1:7410:7411,c2=ctl-2:7410:7411 --http-address 0.0.0.0:7412

bin/chainlog node run --id "$HOSTNAME" --data-dir /data/chainlog --insecure \
  --controllers ctl-0:7410,ctl-1:7410,ctl-2:7410 \
  --client-address 0.0.0.0:7400 --advertised-client-address "$HOSTNAME:7400" \
  --peer-address 0.0.0.0:7401 --advertised-peer-address "$HOSTNAME:7401" \
  --http-address 0.0.0.0:7402 --advertised-http-address "$HOSTNAME:7402"
```

An append takes at least five hops and one sync. `testing/bench/measure_floor.py` in a checkout measures that floor on a chain's machines, without chainlog.

### Several load machines

A shard runs its share of the clients, and owns a share of the logs: it runs their readers and reads them back. Clients go to
the least loaded shard, so the owner of a busy log gets fewer. A result holds only histograms and digests. No check or latency compares two machines' clocks:

- When its appends have ended, a shard appends a marker to every log. An owner reads a log back once all markers are in it.
- A shard digests its acknowledgements in each log that it did not read. The owner digests each shard's entries in the log, and
  `merge` compares the two. A shard with an unknown outcome in a log reads that log itself.
- Delivery latency is measured only for entries from the reader's own machine. Each sample has an integer weight, so that
  each log counts by its share of the traffic.

A shard's appenders use all but one of its cores at most. They need one per 15,000 appends/s, and one per 250 connections that are replaced at once.
With several shards or with faults they run without the optimizing compiler, whose recompilations would count as the wait of a failover. Its readers receive `tailing_per_log` times the bytes of its logs.
