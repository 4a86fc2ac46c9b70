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
