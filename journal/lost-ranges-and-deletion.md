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
