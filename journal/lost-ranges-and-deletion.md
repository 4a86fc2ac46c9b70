# Lost ranges and deletion orders

## Lost ranges

In 1.0.0 only a complete replica could be head. When all complete members were lost during a copy, the only offer was an
empty log, although the copying members held acknowledged entries. One damaged batch on the only source also stopped a copy
for good, because a copy asked only for the first offset of a missing range.

| Option | For | Against |
| --- | --- | --- |
| Keep the lost ranges only in the controllers' table | No format change; a returning holder could fill them | Every user of "missing" needs an exception: promotion, search by time, deletion, release of damaged files. A rebuild of the table forgets the decision |
| A gap batch in the log (chosen) | 40 bytes a range. Copies, trims and checkpoints treat it as any batch | A returning holder cannot restore the entries. It is kept as `DIVERGED` |

The first plan ended a gap at each epoch marker, so that its epoch would prove its history. An error would then have named only a
part of the range. Instead a holder first reports its ranges within the prefix that it shares with the requester. That one
message also lets a copy pass holes, order ranges by their number of holders, and reject the start offset of another history.

Strict rarest-first failed an existing scenario at once: two holders reported a range, all their replies were lost, and the
range that a third could send was never copied. A holder is now the last choice for 5 s after a failed fetch.

## Regained entries

A member that was paused just after `accept-data-loss` regained the range and served it, while the others answered `OFFSET_LOST`. It looked like
a race, but needed none: a new member prefers a holder outside the chain as its source, so it copied the entries from a `DIVERGED`
replica at any later time, in 10 of 10 seeds.

| Option | Assessment |
| --- | --- |
| Exclude every replica with the entries | It may be the only one with the end of the log, and the operator would have to give up more. |
| Replace the entries with a gap | Destroys the last copy. |
| Let the entries replace the gaps | A reader that skipped the range and a later one would see different logs. |
| **The chain table keeps the ranges, and members refuse them whatever they store** | Chosen. Nothing is destroyed and nothing waits. |

A member answers `OFFSET_LOST` only in an active epoch, when all members know the range. After an adoption the table relearns the ranges from
the gaps of replicas with the head's last marker. If no replica has a gap, the entries return on all members alike.

Seed 6015714 was an error of the read invariant. Without the exact ids of a lost range, a lookup cannot prove an id below its client's highest
absent, and "not found" would be false for an acknowledged entry. Lookups and appends now share one rule in the simulator, as they do in the product.

## Deletion orders

The model-checked rule was: one order at a time, computed from reports that follow its proposal, and never withdrawn. It keeps
three copies, but has two costs. A dead target blocks all later deletions of that log. And a target that is paused with the order in its socket
buffer still deletes after the members have lost their disks.

Here the target asks the members when it acts. Only active members of its own epoch confirm, each with its contiguous offset, and
no member has an order. Whichever target asks last is therefore confirmed by `chain_length` holders that delete nothing, so orders
can be concurrent and can be withdrawn. The same reply shows a different history, which the controller cannot see and which a
restart or a restore used to hide. The window that remains is the one second for which a confirmation counts.

## Details behind docs/membership.md (1.2.0)

### Lost ranges

`accept-data-loss` gives up exactly the ranges that no running holder and no [archive](../docs/archive.md#lost-entries) has, on a waiting or a running log. A running holder that the head does not reach counts with all that it has synced. The head stores a
*gap* batch for each, which the other members copy like entries. A read stops before a
gap, and a read inside it fails with `OFFSET_LOST`, whose message names the range and the next offset. A retry of a lost entry
gets `REQUEST_EXPIRED`, unless no survivor has the clients' highest request ids; the preview then says that it can be appended again.
If only those highest ids survived, it gets `REQUEST_UNDECIDABLE`, as does an unused id below its client's highest, because it may have been in the range.
A request lookup gets the same answers. Trimmed offsets do not count as lost.

The decision is final. A member that regains the entries, from its disk or from a returning holder, keeps them and still answers
`OFFSET_LOST`, because the chain table lists every accepted range. A rebuilt table relearns them from the gaps. Outside the chain, a
replica with such entries is `DIVERGED`. A member sends entries only within 3 s of a confirmation by a controller majority or by every
member, so a removed node falls silent. Until those 3 s have passed, members answer `NOT_SERVING` for a newly lost range.
A chain whose members were all declared lost, but still run and reach each other, cannot know that and serves on.

### Deletion

Absence from a chain deletes nothing. A deletion order names one process and an offset, and exists only while its reason
holds (`DeletionPlanner`). Because an order can arrive late, the node asks the members itself, and deletes only within a second of
their confirmation that they are active and durably hold those entries in the same history (`CopyConfirmations`).

| Deleted | Ordered when | Confirmations |
| --- | --- | --- |
| A former member's replica | The chain is whole, and the node has been up and outside it for 60 s (10 s if draining, 30 min if its site has no member) | `chain_length`, in `min_sites` sites |
| What an abandoned target had copied, but not what it committed as a member | Its disk is full, or it has been outside the chain for 5 minutes | 1 |
| A `DIVERGED` replica | `chainlog log delete-replica` | None |

A replica whose history turns out to differ becomes `DIVERGED` instead.

#### Reasons

The leader logs every new epoch with its evidence, and status lists the last 2,000:

```
Log default/0 epoch 2 FAILURE [node-0, node-2]: node-1 failed: node-0 reports it DISCONNECTED and its poll connection closed
```
