# A survivor's unconfirmed entries

## Problem

A log that resumes from a former member must serve none of its entries that a lost chain replaced, and drop none that was acknowledged. Its stored commit
offset lags by up to 1 s, so neither its end nor that offset is the answer. Both wrong answers were shown on real processes; see
[unconfirmed-entry-after-lost-end](bugs/unconfirmed-entry-after-lost-end.md). The options were reasoned, and only the chosen ones were built.

## Which entries are confirmed

| Option | Assessment |
| --- | --- |
| Those below the survivor's commit offset | Gives up the last second of a crashed member's acknowledged entries. |
| Record each marker before it may commit | Exact, but every change of head waits for a poll and a Raft commit. |
| **Record the last terms together with the activation** | Chosen. The controllers write that record anyway, and an active epoch's history is final, so a marker that never committed cannot mislead. |

Between an epoch's first commit and its record, the recorded chains still decide if the head was upstream of the survivor, if its own disk still has the entries, or if a running member lacks the marker.
The first version lacked the second case, and gave up an acknowledged entry in 1 of 1,000 random runs. It also ignored the table in an adoption that only lost catalogs had caused, which `StorageScenarioTest` caught.
Only a new head whose whole chain is lost within that interval leaves the commit offsets as evidence. So does an adoption, which adds the entries that a whole chain holds.
A model tester then lost the last second of two intact members to the disk of an unrelated node. The catalog now lists each log's eligible nodes, about 8 bytes a log,
and with most catalogs left only their lost disks count. Keeping what two replicas hold was rejected, because the third member and a standby can replace it.
A report has three terms and the table eight. A survivor that has missed more falls back to its commit offset.

## How the others are given up

| Option | Assessment |
| --- | --- |
| Truncate them, and save them in a side file | A new order, a new file, and a new reader for `node dump`. Their request ids would be lost. |
| Give them up as a lost range | Kafka consumers stop at such a range, and a retry would get `REQUEST_EXPIRED`, which means that it was stored. |
| **Extend the lost end downwards, and leave them on the disks** | Chosen. Nodes already refuse entries that they hold in an accepted loss, so it needs no new format. |

The extension is a second `DataLoss` of the same epoch. It becomes an accepted loss only when a running epoch starts, because the search of the archive may replace the suffix first, or confirm a part of it. A model tester found that the first version hid such archived entries.

## What stays

Where the evidence is missing, acknowledged entries above the known commit offsets are given up, named in the preview, and kept for `node dump`.
[The positions of new heads](bugs/survivor-entries-that-every-head-had.md) later removed the cases in which the controllers keep their state, also before the finalization.
`UnconfirmedEntryScenarioTest.keepsTheLastAcknowledgedEntryIfOnlyTheHeadOutlastsTheControllers` is the expected failure, `last-entries-of-sole-survivor`. Its disks equal those of a run in which that entry was replaced.

Two intact members do not help if the third and the standby are lost: if the third was the tail, both survivors may have synced an entry that it never got, and it may have continued with the standby.
These ways to narrow that were examined by reading, and none was built:

| Option | Assessment |
| --- | --- |
| Store that a replica was the tail, and confirm all that a surviving tail holds | Members forward before they sync. After a power loss and `log resume` without the tail, the others can have replaced such an entry, and the catalog does not always record that command. It would serve an entry that never committed. |
| Sync a catalog before an epoch that lacks two former members | Most catalogs would then prove that no such chain has run. But that failover would wait for half of the nodes, and for ever while they are down. |
| Write the commit offset with the next round of any log | It shortens the interval from 250 ms to one round only on a busy node, for one more record with each batch of a slow log. |
| Sync the commit offset as soon as the disk is idle | The next append can wait behind that sync, and a crash directly after the acknowledgement still precedes it. |

The request ids of hidden entries stay in the client index. They count for a client's highest id, and once the entries are trimmed, a retry gets `REQUEST_EXPIRED`.
