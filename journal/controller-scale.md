# Controllers under 1,000 nodes

## Problem and method

The target is a poll p99 under 10 ms for 1,000 nodes and 1,024 logs, through a leader failover and the loss of 30 nodes.
`ControllerScaleBenchmark` runs 5 controller processes with synced logs, and 1,000 pollers that speak the real protocol
(11,000 polls/s). A poll is timed from its intended send time. Polls sent while no leader is known count in the failover
time instead ([controller-raft.md](controller-raft.md)).

[docs/controllers.md](../docs/controllers.md) has the command.

## First round

All runs were on one 32-core machine with one virtual disk, **shared with other builds and tests at a load average of 36
to 60**. Each row is one run with phases of 5 s, so small differences mean nothing.

| Poll p99 in ms, after each change | Steady | Leader killed | 30 nodes lost | Cores, steady |
| --- | --- | --- | --- | --- |
| Two socket threads, warm-up, each update encoded once | 24 | 247 | 288 | 1.8 |
| Updates pushed only to the nodes that act on them | 18 | 96 | 31 | 1.8 |
| Sockets on the core's thread | 7.7 | 108 | 43 | 0.9 |
| `LeaderWatch`; ZGC | 8.6 | 95, 100 | 116, 80 | 1.3 |
| `LeaderWatch`; Serial GC on 2 processors | 14 | 382, 243 | 78, 1,327 | 1.3 |

**The target is met only in the steady state, and not in every run. It is missed during both faults.** In the last row's
second round the pollers got a third of their answers, the leader marked live nodes as down, and the chains were not whole
30 s later, which failed the run. Whether the shared machine or the controller caused that is not known. One suspect is in
the controller: a poll that names an old table version gets the update again, so a backlog of polls multiplies the work.

In the other rounds of this table the last failed member was removed 0.2 to 0.9 s after the loss, no live member was removed,
all chains had a replacement after 1.7 to 2.5 s, and the 93 or 94 replacements went to as many different nodes.

### What was tried

- **Encoding each update once.** The leader sent the same update to 1,000 nodes and encoded it 1,000 times. With a cache, the
  last removal came after 564 ms instead of 1,535 ms (one run each).
- **Targeted pushes.** Every change cost a write to every node, and the nodes that had to act could be the last ones.
  The others now get it with their next poll. This was the largest gain.
- **Threads.** Separate socket threads were meant to keep TLS handshakes off the core. Two wake-ups a poll cost as much
  as the poll itself, so there is one thread. Handshakes now run on it; that was not measured.
- **Warm-up.** A follower has never run the leader's code. `CoreWarmUp` runs it on a synthetic cluster at startup, for a few
  seconds of CPU. Its gain was not measured by itself. A new leader's compiler threads still use up to a core for seconds.
- **Garbage collector.** Serial GC paused for up to 82 ms here. ZGC is the better choice at this size, and the default stayed
  Serial GC because ZGC was not measured on small or idle clusters.
- **A wrong measurement.** The first pollers matched replies to polls in order, and reported a steady p50 of 4 s, because a
  reply with an update may be an answer or a push. Responses now name the poll that they answer.

## Second round

The controllers and pollers had 24 of the 32 cores, apart from unrelated builds on the other 8 and on the same disk. Each
row is one run with phases of 4 or 5 s, and the runs were not alternated.
**The target was still missed during both faults.**

| Poll p99 in ms at 1,000 nodes | Steady | Leader killed | 30 nodes lost | Collector pauses, p50 / max |
| --- | --- | --- | --- | --- |
| Before, Serial GC | 13 | 200 | 144 | - / 76 |
| Before, ZGC | 9.5, 19 | 228, 96 | 115, 110 | |
| The changes below, ZGC | 9.6, 30 | 125, 73 | 89, 120 | |
| The same, Serial GC with a young generation of 64 MiB | 12 | 109 | 101 | 11 / 75 |
| The same, G1 with a pause goal of 5 ms | 19 | 144 | 152 | 5.8 / 25 |
| The same, ZGC and only the C1 compiler | 359 | 1,552 | 779 | |

The changes were made together, and none has a gain that stands out from the noise:

- Status, snapshots and the decoding of commands moved to other threads.
- Node loads are updated with each change instead of being recounted, and one round ranks at most 6,000 spares.
- Commit offsets go out 150 at a time, and a new leader does not plan a log for a first poll that shows it steady.
- A poll that crossed an update does not get it again for 150 ms.

**The limit is the cost of a poll, and not the stalls that were suspected.** The core's thread spends about 65 µs on a
poll, so 11,000 a second keep it 70% busy. In a CPU profile at 300 nodes, 40% of its time is in system calls (29% in the
send alone, which on loopback includes the delivery), 21% in Jackson's decoding and 11% in the tick. A new leader must
answer 1,000 waiting polls with partly compiled code, and 30 lost nodes mean an update of about 90 chains for every node.
Each is 50 to 100 ms of work, against 30% of spare capacity. Reaching 10 ms needs several socket threads, which cost twice
the CPU in the first round, or a hand-written codec and updates that carry only a node's own chains. Neither was built.

**The failed round** of the first table was probably a congestion collapse. Two more runs never became whole: one with
only C1, and one on 8 busy cores. The pollers sent to all five controllers every 45 ms while they had no answer, and each
queued poll was answered. Now they back off as real nodes do, and the leader answers only the last poll of a backlog.
The four runs since have passed; the two overloaded ones were not repeated.

**Collector.** ZGC gave no better p99, because the queue and not the pauses sets it. At 300 nodes and with
`MaxTenuringThreshold=1`, Serial GC and G1 both pause 4 ms at the median, and 45 and 38 ms at most, startup included.
G1 was chosen for its shorter worst pause at 1,000 nodes, and because it needs no full collection.

**CPU at 300 nodes.** The five processes use 0.61 cores after 2 minutes: 0.25 for polls, 0.16 for the compilers and 0.20
for Raft. Before, Raft took 0.37 after half a minute; the same moment now gives 0.25. Its code runs 7 times a second, so
it is compiled only after minutes. Probing the channels every 5 s instead of every second, and not listing the snapshot
directory at every append, made that gain together. `CompileThresholdScaling=0.2` lowered Raft to 0.18 within 40 s, but
the compilers then took 0.4 to 1.9 cores for longer, so it is not used.

**The first decision of a leader** takes 11 to 14 ms from the report to the pushed epoch, where a few were expected. The
time was not broken down. Ratis is not part of the warm-up, and is the first suspect.

## Third round

Controllers and pollers shared one 8-vCPU AMD EPYC virtual machine with nothing else on it. Its host was busy: steal time
was an eighth of the CPU time used, and the same build's p99 varied severalfold between runs. A cell lists every run.
[docs/controllers.md](../docs/controllers.md) has the final figures on 32 cores.

| Poll p99 in ms, each row with the changes above it | Commit | Steady | Leader killed | 30 nodes lost |
| --- | --- | --- | --- | --- |
| Before | `b736bed` | 8.5 | 91 | 97 |
| A hand-written codec | `a59d451` | 4.8 | 316 | 38 |
| Answers from a socket thread | `0de7f99` | 2.0 | 174 | 8.3 |
| The winner of an election notifies the nodes; a short time slice | `dd98974` | 2.4 | 56 | 13 |
| Only the C1 compiler, at a twentieth of its thresholds | `3587964` | 1.9, 4.0 | 13, 35 | 5.5, 13 |
| Sockets are read during a burst of replies | `aee85ab` | 5.5, 12, 58, 6.5 | 19, 25, 59, 37 | 14, 19, 19, 22 |
| Two socket threads | `360e37d` | 5.4, 6.7, 4.3; 5.4, 2.9, 2.3 | 4.2, 29, 19; 6.9, 3.4, 4.2 | 6.2, 10, 6.0; 6.4, 7.7, 7.4 |
| A read at most every 2 ms | `8e16941` | 4.5, 5.8, 4.2 | 7.0, 7.4, 6.2 | 7.1, 6.7, 6.4 |

The first three runs with two threads alternated with the last three of the row above, while the host was at its busiest.
The other three alternated with the row below. The remaining rows were not alternated, and the reads during a burst show no
gain by themselves. The following three did alternate:

| | Steady | Leader killed | 30 nodes lost | Failover in ms |
| --- | --- | --- | --- | --- |
| Before (`b736bed`) | 12, 9.9, 12 | 465, 142, 165 | 106, 136, 168 | 1,256, 1,072, 1,105 |
| After (`2b8ebf0`) | 3.0, 4.1, 9.8 | 7.7, 5.1, **15** | 6.0, 7.7, **92** | 338, 459, 561 |
| After, with the default compilers | 4.0, 3.7, 4.1 | 11, 11, 6.3 | 6.0, 9.0, 8.5 | 706, 701, 555 |

In the run with 92 ms the pollers themselves sent 46 ms late at p99, which points to a stall of the machine.

**Changes to the benchmark.** Every poller now decodes its own updates; before, they shared one decoded copy. They probe as
real nodes now do, and send a first poll as soon as a connection opens. They never use the idle interval.

### What each change does

- **Codec.** Jackson's Smile gave way to fixed binary fields. Decoding is now 16% of a socket thread under C1, about 6 µs a
  poll, and the kernel is 59%. A short "nothing changed" poll could save only that 16%, and would need state on both
  ends of a connection, so it was not built.
- **Socket threads.** The first round rejected them because each poll woke two threads. Now a `PollResponder` answers from
  a published table snapshot and two sequence numbers, and the core gets routine polls in groups. A poll with a suspicion
  wakes it at once. The confirmation rule is the same: the responder reads the next command's sequence after the poll has
  arrived, and the core raises that sequence before it submits. The simulator runs the same class.
- **The election notice.** While there was no leader, 1,000 nodes sent 90,000 probes a second to the controllers that were
  trying to elect one. They now probe every 200 ms, and the winner tells them.
- **C1 alone** collapsed in the second round, under Jackson. With the cheap codec it carries the load, and takes 1.3 to 1.6
  cores during a failover instead of 2.2 to 2.4. The larger gain is in the next section.
- **Reads every 2 ms,** and groups for the core every 10 ms instead of 5, cost 1.2 ms of median latency in clusters of more
  than about 128 nodes. They save CPU: 1.41, 1.19 and 1.18 cores became 1.08, 1.14 and 0.99 at 1,000 nodes. At 200 nodes
  the gain is within the noise (0.48, 0.58, 0.59 against 0.53, 0.50, 0.52).

| Rejected | Result |
| --- | --- |
| A time slice of 0.1 ms for all threads (`dd98974`, removed in `b579f62`) | Median commit 9.6, 10.7, 7.2 ms with it and 10.8, 7.7, 6.7 without |
| A young generation of 96 MiB instead of 32 | Leader killed: 7.7, 8.8, 28 ms against 6.5, 8.9, 6.7 |
| One thread for everything, with the codec and C1 | 10, 26 and 125 ms in the three phases (one run) |

What remains above p99: G1 pauses of 5 ms about three times a second, and of 10 to 35 ms during faults.

### The first decision

Timers around each step, with 34 nodes and 32 logs, 6 s after an election. Ranges are over four decisions in one run each.

| Milliseconds | Default compilers | C1 at a twentieth of its thresholds |
| --- | --- | --- |
| Planning | 0.7 to 1.1 | 0.5 to 0.7 |
| Encoding the command | 0.3 to 0.5 | 0.1 to 0.5 |
| From the submission to Ratis until the core applies it | 6.7 to 15.5 | 3.7 to 4.3 |
| The same for a no-op, median of 150 | 9.3 | 3.7 |

The second run also had the short time slice. Without it, and at a tenth of the thresholds, a no-op took 4.4 ms, and at a
fiftieth 3.8 ms.

So the time was in interpreted Ratis and gRPC code, and not in the syncs, which are the same in both columns. At 7 commands
a second a method needs half a minute to reach the default threshold, and a follower has never run the leader's half.
From a failure report to the pushed epoch, the slowest decision after one crash took 39, 25 and 17 ms before these changes and 14, 14
and 10 ms after them (alternating runs). That includes waiting for the decision about another log, because only one is in
flight.

## Fourth round: CPU at 300 nodes

`ControllerScaleBenchmark` with 300 nodes and 64 logs, on a shared 32-core machine at a load average of 10 to 30. The target for all five
controllers is 0.5 cores, and **it is missed**. Each row is one run.

| | Cores |
| --- | --- |
| Before; 0.72 and 0.73 in two runs on a busier machine | 0.59 |
| Only a changed report or a present suspicion wakes the core at once | 0.64 |
| The pollers' interval is 100 ms, as that of real nodes, instead of 90. This changes the measurement. | 0.55 |

Each standby's report had counted as urgent. The core's wake-ups fell from 690 to 190 a second and its time from 0.106 to 0.093 cores, which the noise
of the socket threads hides. Those take 0.31 to 0.36 cores, of which a profile finds about an eighth in Java. The rest is a read and a write for each poll, with
the loopback delivery. Each follower takes 0.03. Only fewer polls would help, and their interval bounds several timeouts, so it was not changed.

## A loss among 1,024 busy logs

With 4 of 150 nodes lost, each suspicion marked all 20 to 27 logs of its reporter, and most nodes report one. So the leader planned nearly all 1,024 logs, at 0.2 ms each, in several rounds before the last of about 80 epochs.
A suspicion now marks only the logs that its suspect holds, and a decision computes each replica's removal plan once. With five controllers and the pollers on 3 cores of a busy machine, the last failure's epoch came
162 ms after the loss, against 1,578 and 2,521 ms before (one and two runs, the two changes together).

On 16 cores of a quiet machine, in one run of `d4454cca`, a report led to its epoch after 111 ms at the median and 176 at most, and the last came 151 ms after the loss. The five controllers took 0.98 to 1.14 cores before
the standbys and 1.24 to 1.36 with them. **Both targets are missed.**

## Planning less for each poll

On separate machines the leader used 0.8 cores for 64 logs, and 1.7 for 1,024 logs amid 20 epochs a second. Real polls carry suspicions and backlogs whose figures change each time, and each change planned the reporter's logs again.
Those now count only when their verdict changes. The polls of a backlog share one decision, a whole chain skips the choice of a head, a short chain no longer ranks all nodes at each tick, and the codec makes no slices.
The benchmark's polls have no such figures, so it shows only the last three changes, together with the [ring](copysets.md).

`ControllerScaleBenchmark` with 150 nodes and 1,024 logs, on 16 cores of a quiet AMD EPYC machine, beside a second copy on the other 16. Three alternating runs:

| | `5cd4d0b2` | With the changes |
| --- | --- | --- |
| Cores of all five, before the standbys | 0.93; 0.96; 0.85 | 0.98; 0.96; 0.79 |
| The same, while standbys are assigned | 1.17; 1.27; 1.15 | 1.25; 1.14; 1.10 |
| 4 nodes lost at about 25 s: last epoch after the loss, ms | 662; 682; 547 | 125; 100; 115 |
| Report to epoch, median / most | 91 / 486; 102 / 508; 95 / 370 | 116 / 169; 72 / 127; 66 / 116 |
| 4 nodes lost at about 50 s: last epoch after the loss | 144; 129; 133 | 124; 496; 99 |
| Report to epoch, median / most | 59 / 114; 86 / 166; 62 / 115 | 95 / 152; 93 / 234; 77 / 132 |

**The steady cost is unchanged, and the target of 1 core is still missed.** Only the tail of the early loss has fallen; the late loss is no faster. The 496 ms were not diagnosed.
I had expected the faster planning to show. A profile before the changes had 33% of the leader's Java samples in planning, 29% in decoding and 20% in recording polls, but the five processes
also spend time in the kernel, in Raft and in the compiler, which that profile does not count. The synthetic nodes notice a loss only at their next poll, up to 100 ms later, which is part of the time after the loss.

Not tried: the optimizing compiler for the poll path alone, polls that send only the offsets of an unchanged report, and sweeping settled logs less often than once a second.
