# When a full chain waits for a holder

**Problem:** [a short fault copied a whole log](bugs/returning-holder-causes-full-copy.md), because three planners disagreed on which holder is awaited.

**Rule (`HolderWait`):** a holder that can return is awaited during its maintenance, during its site's outage, and otherwise for a timeout since its last poll.
A move waits for every such holder that lowers the domain cost. Only a node with a still lower cost may copy meanwhile, so a holder in another rack never delays a missing site.

The options were compared by reading; only the chosen ones were run.

| Question | Option | Result |
| --- | --- | --- |
| A node has returned in maintenance | Await it, and give it no role | Rejected. Its deletion delay has passed when the maintenance ends, so the deletion races with the choice of a standby, unless the leader keeps a further timer. |
| | It resumes as the standby | Chosen. A member already rejoins during its maintenance, and the log regains its standby earlier. |
| Logs below 16 MiB | Count the 10 s before a move from the join | Rejected. `CopyPlanner` uses the same timer for its waits. |
| | Await their holders for 10 s too | Chosen. They still do not wait for a site outage. |
| A short chain | Use the rule in `CopyPlanner` and `LearnerPlanner` | Rejected. The position of a node in maintenance is already kept vacant. A spare that copies then replaces another member, and a longer wait would cost redundancy. |

So a log without a standby still starts a copy to a spare when a member stays down without maintenance. The returning member displaces that spare.

## A holder that runs

**Problem:** the rule above covered full chains. On separate machines a stall of 106 ms still made a spare copy the busiest log.
A simulation counted the replicas that grew by over 16 MiB: logs of about 50 MB on 4 to 9 nodes, with and without sites, twice the usual `HeavyTailedNoise`, and ten pauses, stalls, slow spells or restarts of 0.15 to 6 s on members and standbys in turn.
16 seeds had 13 such copies. The first three changes below left 2 in the eight seeds that had them, and the fourth none in those two. Racks, and logs of 2 TB, ran only in the planners' model.

| Cause | Now |
| --- | --- |
| A spare's wait counted from the removal, although the holder polled. It was 1.5 s for up to 15 GB. | It counts the holder's absence: no poll, no answer or no sync. It is at least 10 s unless the process has exited, and ends 5 minutes after the spare has joined. |
| A slow member was no holder yet, so its replacement copied at once. With one complete member left, nothing waited. | Both count the holders that work. |
| A move did not wait for a slow holder of a log below 256 MiB. | Only a log below 16 MiB does not. |
| A displaced, almost empty spare counted as a holder of such a log, and became its standby or the target of a move. | A holder has at least half of the log. |
| A standby that had followed for 5 minutes was replaced at its first slow spell, at any size. | It must have been slow for all 5 minutes. |
| On separate machines, complete standbys stayed out for 27 and 38 s. We infer a probation that noise prolonged. | A probation for lateness does not delay a return that saves a copy. |
| A starved holder lost its role as a learner, and fell behind. | It follows the log while it is slow. |

**Tried and dropped:** the least wait of 10 s also after a crash. It delayed every real repair of a small log, so a restart of over 1.5 s still starts the copy of one below 15 GB.
The new wait also stopped moves for 5 minutes at first, because their targets waited for the standby.

**Cost:** after a real loss that looks like a pause, the older entries of a log below 100 GB have two copies for up to 8.5 s longer. Behind a member that stays slow, the log is `COPYING` for 5 minutes longer; that member's replica still has those entries.

The reason "joins with N bytes to copy" was twice read as a copy, although the spare waited: one copied 6 of 404 MB. It now adds "deferred for a holder".
