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
