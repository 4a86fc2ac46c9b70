# Design review

Models that did not write the code made this review, in three passes. The first read all production code of `protocol`,
`client`, `cluster`, `controller` and `replication`. The second read `node`, `http`, `cli`, `launcher`, `server` and
`controller-server`; `transport` without its TLS context; `storage` without its `index` and `memory` packages; and the
checker, run, fault and workload code of `bench`. The third read `storage.index`, the TLS context, the generator, traffic,
agent, monitor and report code of `bench`, the producer of `bench-kafka`, and [the last round's changes](#the-last-round).
The assumptions about Ratis are in [controller-raft.md](controller-raft.md).

An append can be followed from `AppendStream` to the tail and back with `docs/architecture.md`. Reading found no defect
in the commit, lease, barrier or coverage rules.

## Defaults that could lose data or give a wrong answer

### Automatic request ids

They started after the highest committed id. A dead process can have that id in flight, so its successor's append with
an equal payload was acknowledged and merged with it.

| Option | Assessment |
| --- | --- |
| Require explicit ids | Safe, but the simplest call needs durable state. |
| Skip a fixed count of ids | Two processes that both die before a commit choose the same start. |
| Skip a random count | A long-lived process eventually passes through the dead one's ids, and frequent restarts use up the range. |
| Start at the time in microseconds, with a random skip only if the clock is behind | Chosen, in `AutomaticRequestIds`, for the Java client and the CLI. The disk queue already started at the clock. |

A collision remains possible, though unlikely, with a wrong clock. The cost: automatic ids are large, so with retention
a small explicit id under the same client id can be refused as expired.

### Unknown topics

`UNKNOWN_TOPIC` is final. A node gave it from a table up to 3 s old, and only the Java client retried, for 150 ms. The
node now waits until a majority has confirmed a poll sent after the request (`TableBarrier`), and answers `UNAVAILABLE`
after 1 s. The client's special case is gone. A mistyped topic now takes a poll and a confirmation to fail.
`UNKNOWN_LOG` passes the same barrier, so no client needs an exception to `ErrorCode`.

### The preview of `accept-data-loss`

It counted from a commit offset that can be a second old, and did not say that an empty replica may win over an
incomplete one that holds almost everything. `DataLossEffects` now gives the lost offsets, says when the log becomes
empty, and lists the nodes that are down and the ranges that each discarded replica holds. The fallback stays, because
a log cannot have a gap.

The confirmation planned again, so a survivor that stopped in between made it lose more than the preview had said. It
now carries the preview's offset and is refused below it.

### Replicas with entries that were given up

`DIVERGED` was kept in the node's memory only, and a replica outside the chain was never compared, so it was deleted
once the chain had been whole for 60 s. A list of such nodes would miss one that was declared lost earlier and returns.
The log's record now keeps the epoch and position of each accepted loss (`DataLoss`), and every replica that ends past
that position in an older epoch counts as diverged, whenever it reports.

### An epoch whose members all lost their disks

Resuming from a former member without an operator was considered and rejected. The controller learns of an activation
from a poll, after the first commits, so "not known to be active" does not mean that nothing was acknowledged or read.
Resuming would assign those offsets again and break P3 silently.

### Keys and certificates

They were renamed into place without a sync of the directory. That sync is added; no test cuts the power there.
`certificate create` took a directory without `ca.crt` for an empty one and overwrote its key, and with a mistyped
`--authority` it replaced a member directory's trust. It now refuses both.

### Smaller defaults

| Default | Harm | Now |
| --- | --- | --- |
| A client without trusted certificates sent its credential in plain text | Leak | It refuses to start |
| New data and queue directories followed the umask | Other local users could read payloads | Mode 0700 |
| `ChainlogClient.close` dropped unfinished appends | An asynchronous append in try-with-resources was lost unless its future was checked | It waits, and so does `ClientRuntime.close`, which visits each open client's buffer and needs no shared counter |
| A server that exited by itself was a warning in `bench` | A failed invariant passed the run | An error |
| HTTP had 1,024 connections of its own beside the client limit | Together they could take all descriptors reserved for replication | One `ConnectionLimits` |
| A gateway kept the state of every client id with automatic ids | Unbounded memory | Freed after one to two idle minutes; the next id starts at the clock, as after a restart |
| A line of `revoked-credentials` had to equal an id | With a comment, quotes or the token itself, the credential stayed valid without a message | Each word counts, and a token stands for its id |
| A failed reload of the security directory was repeated only after a size or modification time changed | A revocation or certificate that was copied with the wrong owner stayed without effect after `chown` | Retried every second |
| A token's `nbf` claim was ignored | A provisioning service's credential was valid early | Refused until then |
| HTTP ignored `Content-Encoding` | A compressed body became the payload | Status 415 |
| HTTP took `since` in seconds for a time in 1970 | The whole log was returned | Status 400 |
| HTTP `follow` sent chunks to HTTP/1.0 callers | Chunk sizes among the entries | No chunks |
| `append --request-id` without `--client-id` | A repeat stored every line again | It prints the random id with which to repeat |
| `bench` printed `PASSED` with unacknowledged appends | A soak on a full disk looked good | `DEGRADED`. Exit status 1 was tried in `adcfbeb` and withdrawn: the workload format ties the status to completion and promises, and an overload breaks neither |

### Listing checkpoints

It read every save ever made.

| Option | Assessment |
| --- | --- |
| A request that lists a log's client ids | A new message, permission and paging for one command. |
| A summary entry that a listing writes | A read would need permission to append. |
| A registry under a shared client id | Needs a credential beyond the reader's own prefix. |
| Log 0 of the topic as a registry, under each checkpoint's own client id | Chosen. The first save makes one more append, and deduplication makes it idempotent. |

### Files that users write

Variants of a node's configuration (22), a workload (48) and an HTTP batch (22), with other line ends, byte order marks, quotes
and spellings of numbers, were each read correctly or refused with the cause. A key in another Unicode normal form is other
bytes, and may map to another log.

A later pass repeated these and added a controller's configuration (22), `revoked-credentials` (10), a credential (10), `ca.crt` (11)
and the input of `append` (11). None was misread. The client refuses a `ca.crt` with spaces at the ends of its lines.

## Assumptions about Netty and Linux

Netty 4.2.21 was read as source for `transport` and `buffer`, and as bytecode for the codec, epoll and TLS classes.

| Assumption | Source | Result |
| --- | --- | --- |
| `bytesBeforeWritable` gives the queued bytes to within the high water mark | `ChannelOutboundBuffer` | Holds: 0 while writable, else the bytes above the low mark |
| `ManualIoEventLoop.run(0, ...)` blocks without a limit | Its Javadoc and `BlockingIoHandlerContext` | Holds |
| `ByteToMessageDecoder` reads again while auto-read is off, so backpressure must override `channelReadComplete` | Its bytecode | Holds |
| `TCP_NODELAY` is on without being set | `DefaultSocketChannelConfig`, `EpollSocketChannelConfig` | Holds |
| `ByteBufUtil.isText` rejects overlong forms and surrogates | `ByteBufUtil.isUtf8` | Holds |
| Closing a channel frees its unsent bytes at once | `SslHandler` | False with TLS: behind a full socket it waits 3 s to send `close_notify`, so the response budget freed nothing. Servers now wait 1 ms |
| Pausing reads also pauses a TLS connection | `SslHandler.readIfNeeded` | Holds: it reads again only until a record is complete |
| A TLS handshake that stalls is closed | The constructor of `SslHandler` | Holds, after 10 s |
| A new name needs a sync of its directory | fsync(2) | Was missed for a controller's new directory and the launcher's files |
| A writeback error reaches only descriptors that were open | fsync(2) | Holds: `DiskDirectory` never evicts an unsynced file |
| Direct I/O still needs a sync | open(2) | Holds |
| Closing any descriptor of a file releases the process's lock on it | fcntl(2) | Was missed by the controller and the launcher: a refused second open in one process released the lock |
| `TCP_USER_TIMEOUT` closes a connection with unacknowledged data | tcp(7) | Holds. It also closes one whose paused receiver has a zero window for 1.5 s, which costs a reconnect |

## Stalls of the controller thread at 1,000 nodes

Placement now ranks each candidate once. Planning 1,024 logs took 286, 296 and 310 ms before and 168, 250 and 267 ms
after, with identical chains. These are three rounds in one JVM each, on a shared 32-core machine at a load average above
40, and not alternated; another run of the old code took 677 to 1,590 ms. The gain is small and unconfirmed.

The status request (35 ms) and the search for spares (60 ms) are unchanged. A gap above 100 ms is not counted as the
nodes' silence, and the shorter ones are below the shortest silence timeout of 150 ms. All three delay a failover that
coincides with them. Status could be built on another thread, because its views are immutable.

## Repeated logic

The duplicate finder reported 217 pairs, 205 of them by shape alone, mostly field lists and option annotations.

| Twin | Result |
| --- | --- |
| Address parsing in the client and the servers, with different grammars | Merged into `protocol.Addresses` |
| The batch reader of two codecs | Merged into `Fields.readBatch` |
| Four directory locks, four of five atomic file writes | Merged into the new module `platform`. The fault switches of `bench` keep a plain rename, because a sync would delay a fault. |
| The selection of epoll | Merged into `platform.EventLoops` |
| Two `EventLoopScheduler` classes | Left. A server stops at a task's exception, and a client must not. |
| A payload as JSON, in `cli` and `http` | Merged into `PayloadEncoding` |
| Jackson mappers | Left. Each has the strictness of its own format. |
| The lookup of C functions in `storage`, `transport` and `node` | Merged into the new module `linux`. `platform` targets Java 17, which lacks the API. |
| Recursive deletion in `launcher`, `bench` and `node` | Merged into `platform.FileTrees` |

## The last round

Each change after `b736bed` was read by a model that did not write it, together with every changed assertion. No test was
weakened. One changed with the behaviour: an idle head no longer holds a lease, so `sendsFewHeartbeatsWhileIdle` accepts an idle head.

| Change | Question | Result |
| --- | --- | --- |
| Polls answered on socket threads | Can a confirmation precede its table, or rest on a command submitted before the poll? | No: the sequence is allocated before submission, and the table is published before it |
| Slow members leave before the copy ends | How few whole copies can remain in the chain? | One, after two left in turn. Fixed in `1413f78` |
| Timeouts follow the run-queue delay | Is the delay current? | It was read only on waking from idleness. Fixed in `5aff41f` |
| Threads with a private descriptor table | Does closing their copy of the lock file release the directory lock? | No; a second process was still refused |
| Acknowledgements that bypass the pipeline | Can they pass queued bytes, or be sent in part? | No; a remainder goes to the pipeline first |
| Reads through io_uring | Can a short or failed read be taken for damage? | No; such spans are read again without the ring |
| The next copy write overlaps indexing | Can a checkpoint cover a batch that is not indexed? | No; none starts during a write or inside the completion |
| A slow node's heads are spread | Can the target lack entries or coverage? | No; it holds the whole log and covers alone |
| A fixed heap of 2 GiB | Do the tests fit a small machine? | Those that use `node run` did not, and now skip touching the heap |

## Problems that users of other commit logs report

Checked at `19c206d` on a local cluster of real processes.

| Situation | Result |
| --- | --- |
| A retry after a head's crash, and from a new process | The 20,000 original offsets |
| A retry after an unknown outcome | One entry |
| An idle producer | Its retries were deduplicated after a restart of every process. The state has no expiry; days of idleness were not simulated. |
| A producer is killed with queued events | The disk queue sent all 500 with their original ids |
| A silent head (SIGSTOP) | The producer and a follower moved, without a gap or a duplicate |
| An advertised address of `0.0.0.0` | Refused at the start. Client errors name the address. |
| One key from Java, the command line and HTTP | The same log for each of four keys, two of them not ASCII |
| A replica that differs after a restart | The damage was logged and repaired, and `log compare` found three identical replicas |
| A node returns with its id and an empty directory | It caught up, and then answered with the right end |
| Restart time with 1 MB, 206 MB and 2.1 GB | 2.0, 1.6 and 2.5 s on a busy machine; the log names each replayed file |
| All syncs 5 s slower for 15 s, at 33 MB/s, with two stalled readers | Resident memory stayed at 2,265 to 2,282 MiB, of which the heap is 2,048; every append was acknowledged |
| A reader's offset is trimmed | It fails with the valid range |
| A reader stops before it has processed an entry | Reading does not move its checkpoint |
| Bit errors on the head, and SIGKILL of all processes | No wrong byte was served. Power loss is covered by [the audit](audit.md). |

## The commands in the docs

The README and the pages on use and operation were followed from a fresh clone of `19c206d`. The tarball was deployed outside the
checkout, on loopback addresses and under an unprivileged user, with five controllers, four nodes and TLS. That covered a rolling
restart, revocation, renewal, a controller's replacement, a restore with adoption, and draining, removing and losing a node.

| Finding | Remedy |
| --- | --- |
| A renewed certificate was not loaded after `chown` | The retry above |
| `controller restore` as root leaves a file that belongs to root | It keeps the owner |
| A removed node exits with status 1, so its unit would restart it for ever | Disable the unit |
| The command for `ControllerScaleBenchmark` failed, because `jvm` is a property of Surefire | Another property name |

The units have still not run under systemd: `systemd --user` refuses to start on a machine that was not booted with it.
`systemd-analyze verify` accepts both. Their commands ran with only `PATH` set and without new privileges, and exited 0 on SIGTERM.
`StateDirectory`, `ProtectSystem`, `ProtectHome` and `PrivateTmp` are untested. Of the workloads, this pass ran only `smoke.json`,
on chainlog and on Kafka. It did not run the 300 processes, the commands for several machines or `mvnw install`.

## Security files and ports

Three models that did not write the code read these changes in turn, and tried them on secured clusters. Each found a defect in the
previous fix.

| Defect | Fix |
| --- | --- |
| The client refused a `ca.crt` with trailing spaces. | Clients and servers share `SecurityFileReader`. The JDK's PEM parser, tried first, refused comments and concatenated files that Netty's had accepted. An unanchored pattern, tried second, trusted a commented-out authority. |
| An expired certificate blocked the whole reload, so a revocation had no effect. | Revocations, keys and TLS files reload independently. The HTTP gateway then reread an invalid `ca.crt` after a key change, and now takes the loaded certificates. |
| Connections outlived the removal of their signing key. | A connection authenticates again when the keys change. |
| The documented rotation signed with a key that other nodes lacked, and HTTP appends got 401. | The key is distributed first, and signs in a second step. |
| Two launchers chose overlapping free ports, and `BenchmarkIT` reached another test's cluster. | A launcher locks its range with UDP sockets until it exits. A lock file would need a directory that all users share. |

Left open: a resumed cluster or an explicit `--base-port` reserves nothing. Removing the signing key ends an open HTTP `follow` with
`UNAUTHENTICATED`, even if its caller's credential is valid. A certificate file with CR-only line endings yields only its first certificate.

## Open findings

- HTTP `follow` of old 1 KB entries ran at 125 to 153 MB/s on 8 cores, against 390 to 490 MB/s for older code on 32 cores. The
  machines differ, and the cause is not known. The new pacing of cold reads is the first candidate.
- If no replica is complete and every live node is a holder, `accept-data-loss` needs a new node, and the fenced log may
  recruit the first ones as learners. The refusal now says to add a node.
- `NodeServer` and `ControllerServer` each close a stack of resources in a few similar lines.
- The rebuild of deduplication state after the loss of a whole hint file reports no progress.

## Tests on two cores

The fault runs of `BenchmarkIT` failed on two shared cores, with no violation. Each of five nodes touched a 1 GiB heap, warmed up and
ran the optimizing compiler, so restarts took over 20 s, and a run took 225 s or exceeded its 240 s. With
`few-processors.options` a run takes about 100 s. One seed then still fired 9 faults in its minute where the test required 10,
so the test now runs further seeds until 10 have fired. A model that did not write this change found it as strict: the same
seeds run first, and every assertion stays.

## The review of 1.0.0, and what 1.1 keeps

The sections above use the class names of their time. A later review of the release asked for typed Ratis delegates, one failure detector,
fewer optimizations, no context objects, acyclic packages, standard names and a shorter manual. A model that did not write the code
compared 1.1 with that list. These items remain.

| Kept | Reason |
| --- | --- |
| `io.chainlog.client` and its `core` and `netty` packages import each other | The released package has both the facade, which creates the core, and the value types that the core returns. Neither can move. A `ServiceLoader` would only hide the dependency, a second set of value types would add a conversion to each entry, and merging the core into the package would publish the classes that the simulator uses. `PackageStructureTest` treats the facade's six classes as their own slice, so the core cannot call them. |
| `bench-kafka` is outside that test | The default build omits the module. |
| JSON in unknown protobuf fields (`RpcExtensions`) | A status query must use the connections and the TLS that an election will need. |
| `LocalVoter` takes Ratis's monitor | Ratis changes the term and writes its file under that lock. Without it, the term could change between the sync and the read. The compiler does not check this assumption, so an upgrade of Ratis must. |
| No single `failure` package | Nodes measure (`replication.health`) and the controller decides (`controller.planning`), in different modules. The nodes' thresholds derive from `failure-timeout`. The controller's poll timeouts are still constants. |
| The pacer's pauses follow the wall clock | Sources and targets must pause together, and this needs no message. Skew raises the baseline latency and affects only speed. |
| The batch cache grows eightfold for late readers | Delivery p99 was 7 to 13 s without it and 0.2 to 3.0 s with it ([node-threads.md](node-threads.md)). Those runs were not alternated, and have not been repeated. `MemoryBudget` now accounts for the grown size. |
| The warm-up has a log filter, not an injected logger | The filter applies to every appender, and the classes keep their static loggers. |
| `ScriptedController` is in `node-server` | That module's tests use it too, and cannot depend on `server`. |
| `SocketHolder` | It saved about 50 ms of crash detection in 1.0 ([failover.md](failover.md)). `liveness-connections=false` starts no holder, also in the warm-up. |
| `LogStore.getUncommittedBytes` | It is no longer test-only: the node's limit on uncommitted batches reads it. |
| `RangeSet` beside `OffsetRanges` | It is a mutable set with updates in logarithmic time. Its list operations are gone. |
| Three `Scheduler` implementations in tests | `BulkPacerTest` fires timers early, and `RouteWatchersTest` fires them out of order and asserts on their delays. `BenchmarkNode` uses real time. Six others became `ManualScheduler`. |
| Four `chainlog.*` properties | They pass paths, a token and a default log level between the scripts, the launcher and its processes. `docs/contributing.md` lists them. |
| `WHOLE`, `log_whole`, and the names of test helpers that wait for that state | The state and the metric are released. |

## The performance page cites four commits

A full-size run costs over 150 core-hours, and fixes landed between the measurements. Each table therefore names its commit until a release is measured as a whole.
