# Controllers under 1,000 nodes

## Problem and method

The target is a poll p99 under 10 ms for 1,000 nodes and 1,024 logs, through a leader failover and the loss of 30 nodes.
`ControllerScaleBenchmark` runs 5 controller processes with synced logs, and 1,000 pollers that speak the real protocol
(11,000 polls/s). A poll is timed from its intended send time. Polls sent while no leader is known count in the failover
time instead ([controller-raft.md](controller-raft.md)).

```sh
./mvnw -pl controller-server -am test -Dtest=ControllerScaleBenchmark -Dsurefire.failIfNoSpecifiedTests=false \
  -Dseconds=5 "-Djvm=-XX:+UseZGC -Xms256m -Xmx512m"
```

All runs were on one 32-core machine with one virtual disk, **shared with other builds and tests at a load average of 36
to 60**. Each row is one run with phases of 5 s, so small differences mean nothing.

| Poll p99 in ms, after each change | Steady | Leader killed | 30 nodes lost | Cores, steady |
| --- | --- | --- | --- | --- |
| Two socket threads, warm-up, each update encoded once | 24 | 247 | 288 | 1.8 |
| Updates pushed only to the nodes that act on them | 18 | 96 | 31 | 1.8 |
| Sockets on the core's thread | 7.7 | 108 | 43 | 0.9 |
| `LeaderWatch`; ZGC | 8.6 | 95, 100 | 116, 80 | 1.3 |
| `LeaderWatch`; Serial GC on 2 processors, as shipped | 14 | 382, 243 | 78, 1,327 | 1.3 |

**The target is met only in the steady state, and not in every run. It is missed during both faults.** In the last row's
second round the pollers got a third of their answers, the leader marked live nodes as down, and the chains were not whole
30 s later, which failed the run. Whether the shared machine or the controller caused that is not known. One suspect is in
the controller: a poll that names an old table version gets the update again, so a backlog of polls multiplies the work.

In the other rounds of this table the last failed member was removed 0.2 to 0.9 s after the loss, no live member was removed,
all chains had a replacement after 1.7 to 2.5 s, and the 93 or 94 replacements went to as many different nodes.

## What was tried

- **Encoding each update once.** The leader sent the same update to 1,000 nodes and encoded it 1,000 times. With a cache, the
  last removal came after 564 ms instead of 1,535 ms (one run each).
- **Targeted pushes.** Every change cost a write to every node, and the nodes that had to act could be the last ones.
  The others now get it with their next poll. This was the largest gain.
- **Threads.** Separate socket threads were meant to keep TLS handshakes off the core. Two wake-ups a poll cost as much
  as the poll itself, so there is one thread. Handshakes now run on it; that was not measured.
- **Warm-up.** A follower has never run the leader's code. `CoreWarmUp` runs it on a synthetic cluster at startup, for a few
  seconds of CPU. Its gain was not measured by itself. A new leader's compiler threads still use up to a core for seconds.
- **Garbage collector.** Serial GC paused for up to 82 ms here. ZGC is the better choice at this size, and the default stays
  Serial GC because ZGC was not measured on small or idle clusters.
- **A wrong measurement.** The first pollers matched replies to polls in order, and reported a steady p50 of 4 s, because a
  reply with an update may be an answer or a push. Responses now name the poll that they answer.
