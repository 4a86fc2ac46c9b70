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

## Not solved

- A stopped node that joined after the restored log ended is unknown, so nothing waits for it.
- Copying old directories back to all controllers, without `controller restore`, is noticed only through a node that knows more.
- If every node that knew the newest logs is lost, adoption cannot see their ids, and a new topic gets them again. With the same
  name and index too, such a log inherits the lost log's checkpoints.
- Checkpoints do not follow a log to its `adopted-` name. Storing topic names on the nodes would
  remove the `adopted-` topics altogether, at the cost of a new record in the storage format.
