# Changes for stolen processor time

## Problem

The first rule ([change-cost.md](change-cost.md#stolen-processor-time)) took a starved node's role when one poll of the head showed a wait of 100 ms. A full-size run on hosts that stole 14 to 18% of all time had 258 epochs in 147 s:

| Cause | Epochs |
| --- | --- |
| A starved follower left, and the chain became shorter | 52 |
| A starved follower was swapped with a standby | 31 |
| A starved head handed over | 27 |
| Joins that followed, most with a copy of the whole log | 78 |
| Silent members and stalled disks, of which 9 were injected | 33 |
| Slow members | 16 |
| Balance, and the rest | 21 |

The commit stage had a p99 of at most 100 ms, and 64 heads poll 640 times a second, so the condition held several times a second somewhere. A starved node was often the best choice again seconds later.
A former member that was starved was kept out for 5 s even if a stalled disk had removed it, and a spare copied the log instead.

## Options

| Option | Verdict |
| --- | --- |
| A higher threshold of stolen time | Rejected on paper. The nodes that were removed had 40 to 80%, and one whose log really fell behind had 51%. |
| Average the steal over 10 s | Rejected on paper. A log that falls behind would be 4 s late by then. |
| Never act on it | Rejected. One log fell 9 s behind that way. |
| **Require late commits in every poll, for a time that grows with the cost of the change** | Chosen: 0.5 s for a swap or a handover, and 3 s for a shorter chain, or 0.5 s if the wait has reached 1 s. |

A swap or a handover also needs a target that loses at most half as much. Where three quarters of the nodes lose at most 10%, the target is likely to stay better, so those two still follow the first late poll.

The same run had 10 handovers and 5 moves of replicas for balance. Most likely, stolen time had made their sources look 70% busy, or one lightly loaded head had made the cluster look off peak.
The first now counts only the time that a node really ran, and the second needs most nodes to be off peak.

## The first run at 1,024 logs

It had 1,054 epochs in 140 s on 88 nodes, and collapsed at 700,000 appends/s.

| Finding | Change |
| --- | --- |
| All logs were created on 54 nodes, with 19 heads each. New logs skipped starved nodes, and idle machines count as starved while their hosts are busy. The polls of that moment are not recorded, so this cause is read from the code. | Stolen time only breaks ties for a new log. |
| A starved head with a growing backlog stayed. Its followers were above 1.5 times the mean count of heads, for that same reason, and its appends probably waited for admission, which its commit delay does not show. | A starved head also hands over after 3 s of reported backlog. |
| Its follower reported their link as saturated, and was removed instead of it. | Of the two ends of a link, a starved one is blamed first. |
| 314 swaps in 45 s replaced followers with round trips of 15 to 70 ms, and several of the replacements were slow seconds later. | While many hosts steal, a node that loses more than most is slow only from a mean delay of 100 ms. |
| Some member failed every few seconds, which stopped all moves of heads. With many logs on a node, no neighbour was 40% better either. | A lasting backlog ignores failures of other logs, and a head may move to any member that stays relaxed and below its source. |
| The leader planned each log with a backlog at every poll. | It does so when the report changes, or while commits are late. |

The logs of that run cannot be replayed, because they lack the polls. [One rule](starved-member-wait.md) has since replaced these.
