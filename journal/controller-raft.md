# Embedding Ratis

## Problem

A chain's failover waits for one Raft commit, so the controllers' commit must be fast, their own failover short, and
their elections rare. Ratis 3.3.1 is built for large storage systems, and several defaults work against that. The settings
are in `RaftSettings`; each finding below comes from its source, and the tests in `controller-server` exercise the result.

| Finding | Response |
| --- | --- |
| Its linearizable read can return stale data on a deposed leader. | No Ratis read is used. The core commits no-op commands. |
| A leader never lowers a match index, so a wiped follower stays behind. | The follower's status query makes the leader reset it. A leadership transfer also works, but makes every node search for the leader. |
| It syncs `raft-meta` but not its directory, and does not sync a received snapshot. | `RpcFilter` syncs both before the reply. |
| A follower appends outside the server lock, so it can acknowledge in an old term after a newer vote. | The reply becomes `NOT_LEADER` if the term has changed meanwhile. |
| `raft-meta.conf` has no checksum. | The snapshot holds the member list, and the file is rebuilt at every start. |
| It ignores the vote of an empty log. | The startup filter is stricter, so that rule is turned off. One empty and one dead controller of 3 can then still elect. |
| Each commit is followed by a metadata entry with its own sync, and an appender waits 1 ms between requests. | Both are off. |
| gRPC backs off for up to 2 minutes after a refused connection, and only a leader resets that. | A follower replaces the channel after `UNAVAILABLE`. |
| With a separate heartbeat stream, an error on one stream leaves the other open. | One stream. |
| Event loop groups of its own wait 2 s when they close. | gRPC's shared groups. This took `RaftReplicaTest` from 109 s to 35 s. |
| A leader that lost its majority waits 10 s to campaign; a dead follower is retried every 1 to 5 s; a 60 s pause closes the server; a failed bind ends the JVM. | 1 s; 100 ms; never; an exception that names the address. |
| A promoted listener cannot vote until the leader changes. | A replacement is added as a voter. |

## A group that never committed again

On real machines, two of three controllers lost power repeatedly. Both then stayed at "copying the Raft log", the third
stayed leader without a commit, and all appends stopped. Three things combined:

1. **Half-open channels.** Ratis sets no gRPC keepalive. A timed-out append only raises an error count, and the stream
   and its channel stay, so the leader wrote into dead connections. The followers' new connections to it worked, which
   is why their filters opened.
2. **No check of the majority.** `LeaderStateImpl` calls `checkLeadership` only when its event queue has been empty for
   1.5 s. Every sync of the leader's own log is an event, and the core writes a no-op every 150 ms. The earlier tests
   stopped submitting commands when they cut a leader off, and so never saw this.
3. **The startup filter** rightly keeps followers with shorter logs from campaigning.

| Option | Assessment |
| --- | --- |
| gRPC keepalive | Ratis does not expose the client's channel builder, and a server's pings close only the server's end. |
| Stop the no-ops while none commits | Restores the check of Ratis, which counts any reply, also from a follower that never accepts an entry. |
| Step down after 2 s without a commit (`CommitWatchdog`) | Chosen, because it needs no cause. Not enough alone: the next term uses the same channels. |
| Replace a channel when a call on it times out (`PeerChannels`) | Chosen. Status queries are the probes, so they now run to their deadline, and in every role. |

`LivenessTest` makes connections half-open with a TCP proxy. Five of its six cases time out on the old code. The sixth
covers an appender that throws and passed before, too: the guess that Ratis then commits by a stale match index was
wrong. Reading the source for other causes found these, none of which was reproduced:

| Finding | Response |
| --- | --- |
| An appender that throws is replaced by one for a joining member, whose higher term the leader ignores. | `FilteredLogAppender` retries, or ends the term. |
| The status query lowered a follower's indexes while the appender raised them, which can make the appender throw. | The appender's thread does it. |
| With `append-entries.compose`, a batch that starts at the same index as a pending one is acknowledged and dropped, even if it is longer. | Off; a lock orders the appends. |
| Resent entries are acknowledged before their first sync has ended. | The reply's match index is capped at the synced index, and a truncation ends before the next append starts. |
| Resent entries and snapshots remove newer member lists. | See [raft-member-list](bugs/raft-member-list.md). |

## Election timeout

A Ratis follower sleeps for a whole random timeout before it looks, so it notices a lost leader after one to two timeouts.
The same timeout bounds an election, syncs included. Times are from the kill of the leader of 5 to the first poll that
the next one answers, under 1,000 polling nodes on a shared, saturated machine ([controller-scale.md](controller-scale.md)).

| Design | Load average | Each run |
| --- | --- | --- |
| Timeout of 300 to 500 ms | 20 to 60 | 2,099, 1,206, 1,163, 1,053, 584 ms |
| The same, and an election when the leader's port closes | 80 to 90 | 6,836, 4,145, 968, 883 ms |
| Timeout of 1 to 1.5 s, and `LeaderWatch` | 36 to 47 | 924, 618, 1,080, 548 ms |

The loads differ, so the rows do not rank the designs. The two worst runs took several terms each; the likely cause is that
an election's syncs did not fit in the timeout on the busy disk, which was not confirmed. So the timeout is long, and
`LeaderWatch` starts the first election: after a closed connection or 250 ms of silence, followers query each other, and the
one with the longest log campaigns if no leader answers. The failover of a silent leader was tested but not timed.

## Memory

In the soak of 4dede27 a follower's resident memory rose by 1.7 MiB a minute for all 30 minutes, which looked like a leak. In an idle group of
three at 657c7d1 it rose by 0.5 to 0.7 MiB a minute. Two class histograms nine minutes apart showed that the live heap's growth was Ratis's cache
of the open 4 MiB log segment: 6.6 entries a second, with 170 bytes each on disk and 630 in the heap. Native memory was stable.

| Minute | Cached entries | Live heap, MB |
| --- | --- | --- |
| 20 | 7,850 | 19.2 |
| 29 | 11,437 | 21.5 |
| 73, after the segment closed at 24,775 entries and the next snapshot purged it | 3,917 | 18.9 |

The cache is therefore bounded, at about 18 MB, and the segment size stays. Resident memory also holds old garbage that G1 has not collected.
Its plateau was not observed; `-Xmx512m` bounds it.

## Details behind docs/controllers.md (1.2.0)

### Failures

| Event | What happens | Operator's part |
| --- | --- | --- |
| The leader stops on SIGTERM | It hands over first. | None |
| The leader crashes or is cut off | An election starts at once if its port closes, otherwise after about 0.5 s. Appends go on. | None |
| The leader commits nothing for 2 s | It steps down, and `/ready` fails until a leader has committed. The 2 s double with each such term, up to 16 s. | None |
| The controllers' syncs are slow | An election and the first commits take about 8 syncs. From 0.5 s for a sync, elections need several rounds. Their timeouts grow with the duration of a controller's last write of its term, up to 13 s, and shrink within a second once the disk is fast again. | Use faster disks |
| The leader's core thread runs nothing for 1.5 s | It hands over, and is no candidate until that thread runs again. | Restart it |
| Most nodes reach the followers but not the leader | A follower starts an election after about 1.5 s. | Repair the path to its poll port |
| Nobody reads standard error | Log lines are dropped. | None |
| A connection between controllers is half-open, or reaches another controller | It is replaced after calls have waited or failed for 2 s. A controller refuses requests for another id. | None |
| A controller restarts with a higher term than the leader's | The leader steps down, and an election follows. | None |
| An empty or old directory | Peers refill it. | None |
| A write at the end of the log that a power loss tore | The log is cut there, and peers refill it. A zeroed sector after the last command in `commit-history` counts as torn. | None |
| A damaged entry in the last segment | A copy of the segment goes to `damaged-TIME/`, and the log is cut there. Until peers have refilled it, the controller counts as empty, also after a restart. | Delete `damaged-*` later |
| A damaged snapshot on a running controller | It is rewritten from memory before a peer gets it. | None |
| Other damage | `raft/` moves to `damaged-TIME/`, and peers refill it. | Delete `damaged-*` later |
| Wrong bytes from a read during a start | The file is read up to 16 times before it counts as damaged. | None |
| A read error during a start | The process exits, and discards nothing. | Start it again |
| Ratis does not load all verified files, as after a read error | The process exits. The next start restores them from the hard links in `raft-backup/`, which exists only during a start or after a failed one. | Start it again |
| A directory of another cluster | The controller never votes, and its peers ignore it. | Correct `--data-dir` |
| A peer of a release before 1.1.0 | They refuse each other. | Stop all servers, and upgrade them |
| A failed write or sync, as on a full disk | The process exits. The log and the last synced term remain. | Repair the disk and start it |
| Most controllers restart together | Logs resume once [most nodes and their own members have polled](../docs/controllers.md#after-most-controllers-restart). | Start the members that status names, or run `log resume` |
| A machine is lost | The others go on. | [Replace it](../docs/controllers.md#replace-a-controller) |
| The disks of a majority are lost | No leader is elected. | [Restore](../docs/controllers.md#restore-a-lost-majority) |
| Every disk is lost, or none is mounted | Nodes keep their data and serve reads. The leader decides nothing. | Mount the disks, or [rebuild the table](../docs/controllers.md#rebuild-the-table-from-the-nodes) |

A controller writes a snapshot every 4,096 entries, about every 7 minutes, and deletes the log segments before it.
