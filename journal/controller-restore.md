# Restoring controllers from a stale log

## Problem

After a restore from a lagging controller, `cluster status` showed running nodes as `DOWN` and advised `declare-lost`, and
running clients went on appending to logs that had lost their topic's name. The docs warned of both. Reading the whole path
showed that they were two of several defects. Each now has a test in `RestoreTest`, `TopicGenerationTest` or `ControllerRepairIT`.

| Defect | Fix |
| --- | --- |
| A halted leader did not pass polls to its sessions, and status was built from the sessions. | Status uses the polls of the halt. |
| The advised adoption gave up the entries of nodes that did not poll, and said so only in its effects. | It refuses until each node polls or is declared lost. |
| Only a poll with newer state halted a leader. With the informed nodes down, it decided from the stale table. | A restore itself starts the halt. |
| The halt was in one leader's memory. | It is in the replicated state. |
| A retention limit that had since been removed was applied again. | Adoption turns retention off. |
| Adoption could issue an epoch that a lost node knew. | It skips 1,000,000 epochs, and new logs start above them. |
| A node that only lacked the controllers' new addresses could be declared lost. | The command pings its client address first. |
| Newer topics lost their names, although running nodes knew them. | A halted leader asks for the nodes' topics. |
| Clients cached log ids for ever. | `Welcome` has a topic generation. |

The first guess was that `declare-lost` succeeded during the halt. It was refused, like every change; the loss came from the
adoption. The test of the cut-off node found one more defect: a command retried through that same node until its timeout.
The first fix covered only a refusal, and the test then failed on a client that timed out before the node did.

## Options for clients

None was measured. The chosen one adds one comparison to an append on the node, and two volatile reads in the client.

| Option | Result |
| --- | --- |
| Only keep the names | Not enough: nodes store no names, so a restart of all nodes loses them while clients keep running. |
| `GetTopic` on every new connection | Rejected: one more round trip in every failover, for an event that may never happen. |
| A topic hash in every request | Rejected: it changes every frame. |
| A generation in the handshake | Chosen. It also ends each connection's cached permission check, which assumed that a log never changes its topic. |

The generation is at least the leader's wall clock, because a second restore can lose the first adoption's counter. If that
clock went back, clients refuse the nodes instead of using them wrongly.

## Checkpoints

They were keyed by topic name and index, so a new topic with a lost name inherited them, and its readers skipped entries.

| Option | Result |
| --- | --- |
| The log id alone as the key | Rejected: checkpoints would follow an adoption, but a listing needs names, and no client request maps an id to one. |
| The log id added to the key | Chosen. A load resolves the name again afterwards, because the cached id may be stale. |

The key alone is not enough: a running reader would save its old offset under the new id. A store therefore pins each log's id
at first use. `CheckpointStoreTest` covers both cases.

## Rebuilding from the nodes

The first release left four holes, and reproductions on real processes lost data or stopped the cluster through each.

| Hole | Fix |
| --- | --- |
| Controllers on empty disks formed a new cluster, and every node exited. | Nodes store a catalog, and adoption also takes the cluster id. |
| Nothing waited for a stopped node that had joined after the backup. | The catalog lists it. A log without any replica needs an accepted loss. |
| Adoption patched the stale table, so a stale trim offset or a node's newer limit survived. | It builds every log record anew and publishes the whole table. |
| One node of a restore drill halted production for good. | Leadership ids, below. |

What nodes store, reasoned and not measured:

| Option | Result |
| --- | --- |
| The whole table | Rejected: every failover and trim would cost a sync on 300 nodes. |
| A record in the log stream | Rejected: it needs checkpoint support, for data that has a copy on every node. |
| One file, rewritten for a new topic, node, accepted loss or leader | Chosen. |

A drill's node and a node that is ahead of rolled-back controllers look alike: both know higher epochs. The first guess was
to ignore a process whose node id has a live owner. It fails when the real node is down. With leadership ids, a node that is
ahead *under a known leader* proves lost decisions, and halts the leader. A node under an unknown leader proves only a fork. Every
running node learns of every election, so after a rollback most nodes are on the other branch, and in a drill few are. The
majority decides, and that halt is not stored, so it ends by itself.

The simulator broke the first version in 20 of 261 seeds: to a deposed leader, every node has an unknown leader, and it rejected
them. A rejection now waits until a later command of that leader has committed.

Restores under load in the simulator found three more defects. A node that had lost its disk took the empty controllers' cluster
id and blocked the adoption. A head that finished a sync after its recovery report counted as diverged. One copy's node was a
majority of one while no other node polled.

[Identity](identity.md) has the later rules for copies.

## An unnoticed rollback

Old directories on all controllers look like a cold start. If two members of the backup's chain are up and the nodes of the later chain are
down, the log resumes from the old ones. On real processes the recovery then reused the later chain's epoch number at the same offset. A node of that
chain returned, joined with "2 bytes to copy", and the chain was `WHOLE` with two different entries at offset 10.

| Option | Assessment |
| --- | --- |
| Every cold start waits for all nodes | Prevents the loss, but one dead node of 300 would block every restart. This is what `controller restore` does. |
| Nodes store their table version at each epoch | Halts the leader when they return, but costs a sync in every failover, and the adoption would still merge equal epochs. |
| A random skip of epochs | Either history could rank higher. |
| Skip one epoch for each millisecond without a leader | Chosen. A second rollback to the same backup skips further. Fences do not skip, so a node that returns before the recovery still halts the leader. |

In the same run the replica is now `DIVERGED`. The cost: a node that returns after the recovery no longer halts the leader by a higher epoch, and the
first change of each chain after an outage of the controllers starts a new term. The rolled-back history now also wins an adoption, so that is refused if the two
histories gave one log id to different topics.

## Copied directories

The rule of [K1](bugs/K1.md) has replaced this mechanism; see [t7-6](bugs/t7-6.md).

A file-level copy is recognizable, so only such a start has to wait for all nodes.

| Evidence | Assessment |
| --- | --- |
| The inode number | ext4 reuses it after a deletion. It is the fallback where there is no birth time. |
| The change time | `chown -R` and a hard link change it too. |
| The birth time of a file that is written once | Misses a restore that overwrites in place, or that skips unchanged files. |
| The birth time of a file that is replaced every 3 s | Chosen. |

| Reaction | Assessment |
| --- | --- |
| A copy counts as empty, so a group of copies elects nobody | Safe, but a cluster whose directories were all moved, or a single controller on a new disk, would need a restore and an adoption. |
| A leader on a copy halts until all nodes have polled | Chosen. The halt is replicated, and ends by itself if no node knows more. A lost change of a size limit is not noticed if all nodes have restarted. |

The leader's own stamp is not enough. A controller that is empty, or that has been down since the backup, has a valid stamp and can be elected by the copies.
Every reply to a vote or a status query, and every leader's request, therefore says whether its sender counts as a copy. A receiver that has applied no command of a
running leader then empties its own stamp. A majority that has lost a decision has a member in every election, so the winner knows. Treating only empty directories
as copies would miss the second case.

## Not solved

- Rolling all controllers back by block-level snapshots, without `controller restore`, is noticed only through nodes that know more. Until one polls,
  acknowledged offsets can be assigned again. The guarantees list this as an assumption.
- A node that joined after the backup is unknown if every node that stored it is also lost. The preview says that entries which
  the listed nodes lack are lost.

## Details behind docs/controllers.md (1.2.0)

### Rebuild the table from the nodes

2. Run `chainlog controller adopt-node-state`, and again with `--yes`. It refuses until every node that the table or the newest
   catalog lists has polled or has been declared lost during this halt. It also refuses if the empty or stale controllers have meanwhile created and deleted
   a topic with log ids that the nodes may use, or list another topic under such an id. Then stop the nodes that joined those controllers, and repeat step 1 on empty directories.
   It also refuses, by name, nodes that may be of a [restored copy](../docs/controllers.md#copies-and-backups). If no running node has a catalog, nothing shows
   that a node is missing, and the preview says so. It fails if a node has left the data directory that the preview kept.

| Subject | After an adoption |
| --- | --- |
| Cluster id, topics and topic ids | As before. Clients, queues and checkpoints go on. |
| Logs | Each recovers from its longest replica, and continues after a [gap](../docs/membership.md#gaps) if the disks that are given up may have held more. Epochs rise to 1,000,000 above all that a replica or catalog knows. |
| A log without a replica | It waits for `log accept-data-loss`. |
| A lost node that returns with more entries | Its replica is `DIVERGED`, and stays until `log delete-replica`. If it knows an epoch above those of the adoption, the node exits instead: save its entries with `node dump`, and empty its directory. |
| Ranges that were given up | They still get `OFFSET_LOST`. |
| `--revision` of an earlier preview | It is refused. |
| Retention | It is off, because a restored limit may be outdated. The command prints the former limits. |
| Drains, maintenance, the copy limit, `cluster history` | Those of the controllers' table, so none after the loss of every disk |
| Logs that no catalog lists | They form the topic `adopted-<first log id>`, on chains of 3. |
