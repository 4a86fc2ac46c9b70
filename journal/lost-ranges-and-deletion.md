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

## Deletion orders

The model-checked rule was: one order at a time, computed from reports that follow its proposal, and never withdrawn. It keeps
three copies, but has two costs. A dead target blocks all later deletions of that log. And a target that is paused with the order in its socket
buffer still deletes after the members have lost their disks.

Here the target asks the members when it acts. Only active members of its own epoch confirm, each with its contiguous offset, and
no member has an order. Whichever target asks last is therefore confirmed by `chain_length` holders that delete nothing, so orders
can be concurrent and can be withdrawn. The same reply shows a different history, which the controller cannot see and which a
restart or a restore used to hide. The window that remains is the one second for which a confirmation counts.
