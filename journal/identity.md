# Restored copies and rebuilt directories

## Problem

The third audit left four cases in which a directory passed for something that it was not. The first three were reproduced on real
processes, with one controller and three nodes on loopback, one run before and one after the fix. The fourth has a test on real Raft replicas.

| Case | Before | After |
| --- | --- | --- |
| Empty controllers, two original nodes and one of a restored copy | Adopted | Refused, with the node's id and address |
| The controller restarts, and only copies of its nodes poll | The leader halted | The copies exit |
| A rebuilt directory with an uncommitted entry starts under its old node id, beside one intact member | It became head | The intact member is head |
| A copy's controller has the original's `--peers` | From reading, it could replace the original's log | It never votes |

## Adoption

| Option | Assessment |
| --- | --- |
| A restored cluster takes a new cluster id | It cannot know that it is one: a restore from snapshots looks like a cold start. |
| Nodes store the lineage of leaders, and all stamps must lie on one | Necessary, but not enough. If the original had no election since the backup, its nodes look as if they had missed the copy's. |
| Most nodes must know the last leader | Refuses too much: when a cluster stops, a handover of the controllers can reach only a few nodes. |
| Most nodes must know the leader under which a node last *started* | Chosen, together with the lineage. A copy's node always starts under a leader of the copy, and a node that ran through an election proves nothing new. |

A node that restarted while most others were down is indistinguishable from a copy's, so the operator decides with `--trust-nodes`.
The rule replaced a majority vote on tombstones, which covered only one effect of a copy.

The adoption used to forget all leaders, so that a lost node could return. A copy's node could then return too, and its
epochs, which equal the original's, would have passed for the same entries. The adoption now inherits the leaders that its nodes know.

The lineage travels as an increment in table updates. In the catalog, every election would have sent the whole catalog to every node.

## Halts

To a cold controller, copies of most nodes and its own rollback are symmetric: most nodes have followed a leader that it does not know.
Never halting would let a stale minority acknowledge appends after a rollback. The only asymmetric evidence is the address, so only nodes at
their registered addresses count. The cost: after a rollback without `controller restore`, nodes with new addresses exit and name that command.

Reading the same path showed that a held copy voted on the cluster time. The simulator showed that empty nodes outvoted the only node with data,
and that a node with a catalog but no cluster id blocked the adoption.

## Rebuilt directories

The first fix inferred a rebuild from a damaged suffix outside the epochs, and only lowered its preference. Under the old node id the
directory was inside the epochs, and for the logs that were not rebuilt it reported as an intact, empty member. It now has a new storage id and a flag.
The flag cannot be inferred: in an adoption no epochs are known, and a really damaged member may be the only one with acknowledged entries.

## Controllers

A lineage does not help, because a leader may legitimately be ahead by any number of terms. Comparing configured addresses breaks controllers
that reach each other through proxies. Requests therefore carry a random incarnation, and the receiver compares it with that of the status replies from the
member's address. Startup queries trigger that comparison, so an election does not wait for it.

## Not solved

- A copy's controller directory that takes the original's address can win an election. The nodes then have another history, and keep their data.
- Copies at the originals' own addresses count as originals, and halt a leader that those have not polled.
- An adoption in which most nodes are a copy's takes its history, unless an original has recorded a contradicting stamp.

## Details behind docs/controllers.md (1.2.0)

### Copies and backups

Each leader commits a random id. With their catalog, nodes store the last 4,096 of these ids, and the one under which they last started.
A restored copy of a cluster therefore has another history than the original from its first election on.

| Case | What happens |
| --- | --- |
| A controller starts on a directory that was copied file by file, and a leader is running | It catches up like any other. This is how to move one to a new disk. |
| Copies of the controllers start while no leader is running | They [verify their table](../docs/controllers.md#after-most-controllers-restart). The end of that halt draws a new history id. |
| Nodes of a restored copy, or of another cluster, poll these controllers | Each exits with an error that names the cause, however many they are. The cluster goes on. |
| Most nodes of the table poll from their registered addresses, but with another history | They count as the originals, and the controllers as rolled back. The leader decides nothing until nodes with its history return, or until an adoption. |
| Controllers without a topic hear from a node with replicas of another history | The leader decides nothing while that node polls, until an adoption. Empty nodes answer `UNAVAILABLE` meanwhile. |
| An adoption finds two histories, two processes with one node id, or a node that last started under a leader that most nodes do not know | It is refused with their ids and addresses. Replace a copy's node by the original, or stop it and declare it lost. `--trust-nodes` admits a node that is no copy, such as one that restarted while most others were down. |
| A node returns with decisions that a restore has undone, after the cluster has resumed | A lost or unlisted one exits, unless the leader is halted. Otherwise the leader may need an adoption, which is refused, also with `--trust-nodes`, until it is stopped and declared lost, unless most nodes have its history. Empty controllers refuse a trusted one only if it would delete a topic of the other history. |
| A lost node returns from a leader that no adopted node knew | It exits like a copy's node. If it is none, delete its file `catalog`. |
| A controller of a restored copy has the original's `--peers` | The originals accept a member's requests only from the process that answers at that member's address. |
| A directory of a restored copy that has run replaces an original at its address | Each controller stores the terms, leaders and indexes of its applied commands in `commit-history`, every second, for the last 512 terms. Controllers whose histories contradict each other refuse each other, and `/ready` names them. Start the copy's controller on its original or an empty directory. |
| A node starts on a copy of another node's directory | It exits with an error that names both nodes. |
| A copy of the only member of a log starts under its id, at another address or in newly created files, while the original is cut off or has crashed | It exits with an error that names the log, or only relays admin commands if no other node runs. See [sole members](../docs/membership.md#sole-members). |
| Some nodes do not return after the whole cluster was stopped | Clients get no route to them until they poll, because in a copy their addresses are the original's. |
| A halt ends, or the controllers had no leader for 3 s or more | Epochs skip one number for each millisecond of the outage, and a halt skips 2,048 more, so that no clock need be right. A replica of a lost history is therefore `DIVERGED`, and never joins with other entries. |
| The cluster, or a log after its restart, was stopped or halted for half of a topic's age limit (at least 5 s), or for an hour | That limit is suspended, so that an old backup does not expire as it starts. It resumes after as long as the stop, up to the limit itself, and after a day at the earliest. Status names that time, and `topic set-retention` resumes it at once. Before the finalization only that command does. A size limit stays in force. |

Two mixtures go unnoticed. One is a copy's controller directory that replaces the original at its address, if no original that answers has stored a commit since the backup. The other is an adoption in which most
nodes are a copy's, if the remaining originals have recorded nothing that contradicts its history. Their longer replicas become `DIVERGED`.
