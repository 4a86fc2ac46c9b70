# Restarts of a sole member

## Problem

A log with one member has no second disk. A copy of the directory or an older image of it looked like a restart after a power loss, so the log
resumed and assigned acknowledged offsets again, while status said `Healthy` ([t1-1](bugs/t1-1.md), [t34-3](bugs/t34-3.md)). The proofs there
assume that the log must resume by itself. Kafka's default replication factor of 1 selected such a topic without a word.

## Options

| Option | Verdict |
| --- | --- |
| Addresses and file metadata | Three earlier attempts. Each missed some way to copy. |
| A record of each shutdown in the controllers' state, used once | It needs a commit while everything stops together, as in a reboot or a single-machine cluster, and a format change. |
| A record in the directory that names the stopped process and the end of each log | Chosen. |
| A gap after every crash | It breaks "no gaps" for an intact disk, which is the usual case. The operator chooses instead. |
| A witness in shared memory, updated before each acknowledgement | It would spare the operator after a crash of the process, but not of the machine or container. Not built. |

I first assumed that a record on the disk cannot work, because an old image has one too. It works because an epoch names a process: the old
image's record names an earlier one. Two copies of a stopped directory are both complete, and the first that runs an epoch outdates the other's record.
The positions are needed because a restore over the original files can leave the newer record beside older data.

The same record lets a cleanly stopped member of a longer chain cover its epoch, so a planned stop of all nodes no longer waits for one that stays down.

## Replication factor 1

Refusing it would break Kafka Streams, Connect and most examples, which ask for it by default. It is a lower bound instead, and gives two
copies. Three would fail while one of three nodes is down. A cluster of one node can only give one, and does so once it has had a topic.

## Cost

After a crash, a log with one member waits for one command. That includes a local cluster of one node.

## Details behind docs/membership.md (1.2.0)

### Sole members

With a `min_chain_length` of 1, a log can commit on one member. Nothing fences that member, and no other disk shows what it has acknowledged.

A node that is shut down records that in its directory, with the end of each log. A process whose logs reach those ends counts as the stopped one, also in the coverage rule,
so its logs resume by themselves at any address and in any copy of those files.

After a crash, its directory may be an old image, so each such log waits for an operator: `chainlog log resume` if the disk is current, and otherwise
`chainlog log accept-data-loss`, which leaves a [gap](../docs/membership.md#gaps). A process at another address or in newly created files may also be a copy beside the running original. It is told to exit, unless the node was declared lost or the whole cluster has moved.
If no other node runs, it stops polling instead, and only relays admin commands until it is restarted.
