# Controllers with an old or empty disk

## Problem

Raft assumes that a voter remembers its votes and acknowledgements. P8 drops that assumption, and a process cannot
detect a rollback of its own disk. So every start must be treated as one. The starting design queries
N − majority + 1 peers and then supports only candidates that have all they reported. That was known to work for 3
voters, where the query reaches everyone. With 5 it misses one peer, and that peer may be the one that still holds
something that the restarted voter X has lost.

## Three counterexamples with 5 voters

Each is a test in `StartupFilterTest` that passes with its rule and loses a committed entry without it.

| Counterexample | Options | Choice |
| --- | --- | --- |
| Leader L has X's acknowledgement of e. X rolls back and queries A, B and C, which lack e. A then acknowledges e, L commits it, and X, B and C elect a leader without it. | (a) Require the leader's reply: a cold start of 4 has no leader, and deadlocks. (b) Peers refuse L in memory: a peer's restart forgets that. (c) Peers advance their stored term. | The leader's reply if there is one, otherwise (c). A peer that follows a leader does not advance, so a working leader is not deposed by a controller that cannot reach it. |
| Candidate U has X's vote. X rolls back, queries three peers that have not heard of the election, and helps the old leader to commit. U then gets its third vote. | (a) Wait one election timeout before querying: safety would depend on clocks, which the design allows only for P6, and Ratis checks its deadline before it waits for a reply, not after. (b) Ask for each vote again once a majority has voted. | (b). It costs one round trip and no sync, and only with more than 3 voters. |
| X and Y are both wiped, and count each other's empty logs as evidence. | Count a peer that started empty only once it has caught up. | That. The model finds the loss in 643 of 20,000 seeds without it. |

Two rules are for liveness. A peer may report an entry that it has not synced and then lose it, after which no candidate
would ever qualify; so rounds go on until the controller has caught up, and the lowest bound counts. Mixing the latest
reply of each peer across rounds looked equivalent, and is not: it can drop the leader's reply that made a round sufficient.

## Model

`RaftModel` is textbook Raft around the production `StartupFilter` and `VoteTally`. It checks one leader a term, that no
later leader lacks a committed entry, and progress after the faults, including a cold start of 4 of 5.

| Voters, disk fault | Failing seeds of 20,000 with all rules | Without the filter |
| --- | --- | --- |
| 3, one rolled back | 0 | 11,992 |
| 5, one rolled back | 0 | 3,806 |
| 5, two wiped | 0 | 4,471 |

The random schedule did **not** find the first two counterexamples in 20,000 seeds with their rules removed, so those
rules rest on the scripted tests and on the argument in the class comments. The model has no membership change and no
snapshots; `LostDiskTest` and `RaftReplicaTest` cover those on real Ratis, without exploring schedules. A virtual machine
that resumes from an old memory image is not covered at all.

## Damaged directories

Setting every damaged directory aside was the first plan. It fails on a power loss: Ratis reports a torn last entry as a
checksum error, all controllers can have one at once, and all would then be empty. A bad entry in the last segment now
cuts the log there, which is a rollback and so already handled. Other damage sets the directory aside. The `identity`
file stays, so a group that has lost a majority waits for the operator and never forms a new cluster.

"A rollback and so already handled" was wrong for two controllers at once: the filter tolerates one rollback that nobody can
see, and one flipped bit on each of two controllers lost a committed decision. Damage that can be seen now counts as an empty
disk. The options for telling it from a torn write:

| Option | Result |
| --- | --- |
| Every bad entry is damage | Safe, but after a power loss one torn write and one dead machine leave five controllers without a leader. |
| Damage only if an intact entry follows | Misses a flipped bit in the last entry. |
| Also if the bad entry has its first byte and its checksum | Chosen. A torn entry with both ends and a lost middle counts as damage, which only costs availability. |

Ratis cuts the segment when it starts, so a second restart would see an intact log. A `refilling` file keeps the evidence.
It also closes an older hole: an emptied controller that restarted halfway through its refill counted as intact.

## Restoring a majority

Rewriting the log with a new member list and a higher term was the first plan. It would let a lost controller return with
committed entries that the restored history lacks, and Ratis never truncates those. A restore instead gives the
survivor a new group id and marks its log as complete. Every request carries the group id, so old directories are refused
like those of another cluster, and so is a leader of another cluster that reaches a reused address.
