# Bounding the epoch history

## Problem

1.0.0 kept every epoch marker, copied the list for each new one, and sent all of it in each `Follow` and `FollowReply`.
With 100,000 epochs a head failover took 16 to 26 s and removed healthy nodes, and with 2.1 million the frame exceeded its limit
and the log never activated. Faster failure detection makes more epochs, so this had to come first.

## Options

| Option | Verdict |
| --- | --- |
| Drop old markers, and truncate a returning member to its own commit offset | Unsafe: a model check deletes an acknowledged entry. |
| The controller stamps each epoch with the first epoch of its head's run | Safe in the model, but changes the controller's state, and the controller does not know whether the head wrote a marker. |
| Keep only the first and last marker of each term | Rejected by reasoning, before it ran. Recovery truncates a damaged suffix to the epoch at some offset. Without the inner markers it would report too low an epoch, and a shorter log could outrank it. |
| The head marks a marker as continuing its term, and inner markers are dropped once they are committed | Chosen. |

A term continues only through consecutive epochs. Every epoch number inside a term then belongs to that head, so a copied batch
can still be checked against the history although its own marker is gone.

The followers' comparison became Kafka's: send the last term, get the source's end of it, and step back if the source lacks it.
That is one position instead of the history, and a second round trip only after a head that never committed.

## What remains

The history grows with head changes, and a log of 1.0.0 has one term for each of its old epochs. For those, the history is a linked
list with jump pointers (constant time to add, logarithmic to search), and an empty learner receives it in pages of 1,024 markers.
A checkpoint still writes all of it, 16 bytes a marker, on its own thread.

## A million head changes

`measure-aged-log` found that a learner counted as ready once it had a later epoch than the source's last progress message named, which is true after the second
of 1,000 pages. It joined, and the chain waited up to 1.5 s for the rest. It now also needs the offset.

The join then takes 1.4 to 2.3 s instead of 0.2 s, and 3 to 5 s on a busy host, while the chain commits on two members. Each marker costs the learner about seven frames. Sending the old terms
with the copy would remove that, but every comparison of histories would have to allow for a gap in one. It was not built: a standby has the history
already, and only 1.0.0 adds a term for each epoch.
