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
