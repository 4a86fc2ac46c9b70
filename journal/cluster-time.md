# Time that one wrong clock cannot move

## Problem

A head whose clock was 30 days ahead for 5 s trimmed 1,000 fresh entries on every replica. Timestamps never decrease within a
log, so later heads went on writing future ones. A slow clock is as bad: entries stamped in the past expire at once.

## Options

None was measured. The chosen one adds one field to polls and to their replies, and one monotonic clock read to each batch.

| Option | Result |
| --- | --- |
| Trim to the lowest offset that any member proposes | Stops the early trim, but not wrong timestamps, and a slow head still loses entries. |
| The controller leader's clock | Moves the problem to one other clock. |
| The median of a chain's members | A chain of two cannot outvote anyone. |
| The median of all hosts, through polls | Chosen. A head already needs a recent poll reply to admit an append, so it always has the time. |

A vote for each process was the first plan. One node for each disk, or a controller on a node's machine, gives one clock several
votes, so hosts vote. A delayed poll looks like a slow clock; the leader therefore uses the highest reading of the last 1 to 2 s.

## A restored backup

A copy of all directories that is older than the age limit lost everything before the first command. It cannot be told from a long
outage, or from all clocks stepping together.

| Option | Result |
| --- | --- |
| Count only the time in which the cluster ran | Needs no operator, but goes on trimming the oldest entries of a backup, by a limit that may be outdated. |
| Wait for a fixed time after a start | Loses the entries if nobody acts in time. |
| Suspend the age limit after a gap, until it is set again | Chosen. The threshold is half the limit or an hour, so a restart needs no command. The size limit stays, so the disk stays protected. |
| End that suspension after as long as the gap, between a day and the limit itself | Added in 1.2.0, because a topic without a size limit filled its disks after an hour's outage unless somebody acted. Readers get back the time that they lost, the disk needs room for that much more, and a restored backup expires only after a day of warnings. A further gap extends it. |
| Leave the gap out of every entry's age | Not built. It needs no extra space, but the oldest entries of a restored backup would expire at once. |

## Details behind docs/controllers.md (1.2.0)

### Cluster time

Polls carry the nodes' wall clocks. Their median, with one vote for each `host` label, is the cluster time, and the leader passes it to
the nodes and the other controllers. Retention by age, the expiry of credentials and the deadlines of admin requests use it. A head stamps entries with its own clock while that is
within 1 s of the cluster time, and otherwise with the cluster time. A larger skew is logged and is a warning in
`cluster status`; the metric is `chainlog_cluster_clock_skew_seconds`.

Of two hosts that disagree by over 1 s, the one that has kept pace with the earlier cluster time counts, as the leader or the nodes remember it.
Otherwise the vote is tied. If one of several hosts polls alone, it counts only within 1 s of that earlier time. On a single host, every node and the
leader vote. With fewer than three hosts, nodes follow a step only after 10 s.

Retention by age keeps entries 6 s longer than the limit, which allows for early timestamps. While the vote is tied, it waits. With several hosts, of which at most two have voted, a head that has had no cluster time since its start also admits no
appends, and status warns. Synchronize the clocks, or start a node on another host.
