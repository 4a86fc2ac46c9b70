# Audit of the destructive paths

The question: can an acknowledged entry be lost while an intact copy exists, or be stored twice? The auditor wrote none
of the code. All runs used real processes on loopback, without TLS, and SIGKILL instead of power loss.

## First pass

| Run | Result |
| --- | --- |
| 18 reproductions of 1.0.0's deletion defects, and 3 variants | 21 of 21 pass |
| One flipped bit in the last entry of two members, which restart twice before the third | The log waits, and nothing is lost |
| Two empty disks and one flipped bit on the survivor, through the CLI | Only that batch is given up |
| The survivor loses its client index after a trim, through the CLI | 5,000 of 5,000 entries after `accept-data-loss`; their retries add none |
| Five writers, two with random ids. 30% of the files deleted on all nodes but one member; or all disks but the head's emptied, and the head paused or killed during the copy | 6 rounds, 24,360 appends, 1,650 retries: no loss or duplicate |
| The same with retention by size | 5 rounds, 23,130 appends, 1,380 retries: none |
| Directories of 1.0.0 under load, four kills during startup, then copies and restarts, with rising ids | 4 rounds, 55,890 appends, 3,450 retries: none |
| The same with two writers of random ids | 35,974 appends, none lost or duplicated. 16,586 unexpected responses, of which those inspected were `REQUEST_EXPIRED` for ids below 1.0.0's highest trimmed id |

The runs under load found no new defect. All three came from reading, and were then reproduced.

| Defect | Reproduction | Fix |
| --- | --- | --- |
| Two members lose their stream file before a checkpoint lists the log. Both report an undamaged empty log, offset 0 is assigned again, and the third copy is truncated. | Real processes: 9 acknowledged entries lost | Two empty reports count as one. Delaying a replica's first sync until a checkpoint would also work, but would slow every join. |
| A gap at the end of a log took the time of the last entry that the head held, or 0. Retention by age then trimmed the fresh entries before it, which the head had not copied yet. | Simulator: 10 of 10 seeds | The gap takes the current time. |
| A holder that was down when its range was given up in the same epoch was not recognized as diverged. It deleted the only intact copy as surplus. | Real processes | Members report their gaps, and a gap confirms no copy. |

### Open

- A client with random ids that 1.0.0 has trimmed stays expired after the upgrade, and needs a new client id.

Three more findings from reading were fixed later: a holder that missed an accepted loss could rejoin, a restored backup of 1.0.0 did not
suspend retention by age, and one of two hosts could win the vote on the time.

## Second pass

Four nodes and one controller. To make merges and compactions frequent, the nodes ran a build with data files of 256 KiB, a
checkpoint delay of 300 ms, hint tables of 200 entries and a client cache of 8 KiB. In the first four runs, six writers used
600 client ids, half of them with random request ids. Every untrimmed entry was then read from every member, and each log's end offset
was compared with the number of acknowledged appends. Each row is one run.

| Faults | Result |
| --- | --- |
| 7 kills of one or all processes: three right after a topic deletion, one with an emptied disk. A log with retention shared its files with one without | 36,420 appends, 3,642 retries: no loss or duplicate |
| 7 rounds of full disks (tmpfs) with kills: on one node, on all, or on the targets of a throttled copy. The nodes logged 9 removals by deletion order | 41,280 appends, 4,128 retries: none |
| 26 pauses and kills of the head and of followers in a chain with a standby | 89,480 appends, 8,948 retries: none. Truncation was barely tested: one had occurred when the logs were searched, near the end |
| 49 deletions of all `ids` or all `hints` files of a running head, with shuffled ids, after the first fix below | 167,640 appends, 16,764 retries: none |
| 5 pauses and kills of the head of a checkpoint log, while compaction trimmed 218,200 entries | All 350 checked registers kept their last value |

Again the runs under load found nothing, and the defects came from reading.

| Defect | Reproduction | Fix |
| --- | --- | --- |
| After the loss of a client run, the rebuild adds ids that are still in memory. A range then grew over its successor in the search tree, and later ids were not found. | In the store: a committed request was reported absent, which admits its retry | A range grows only up to its successor. |
| One accepted lost range in a checkpoint log blocked listing, lag metrics and compaction permanently. A checkpoint whose last value was in it could not be reset. | Real processes: `checkpoint list` failed with `OFFSET_LOST` | Readers of the topic skip the range, and a reset replaces a lost value. |
| The trim that ends a checkpoint compaction still applied after an operator had given up the copies or recreated the topic. | From reading | The trim is conditional on the revision at which the compaction began. |

### A sole survivor without a checkpoint

The first pass found 3,000 intact entries on a disk for which only an empty log was offered.

| Option | Assessment |
| --- | --- |
| A third copy of the checkpoint | Has the same failure mode. |
| Replay all stream files | Wrong. Files without live batches are deleted with their markers and truncations, so truncated entries would return. |
| Rebuild automatically at startup | The epoch history is inexact, so a node with healthy peers could become `DIVERGED` instead of repairing itself. |
| `node rebuild` into a new directory | Chosen. The source stays unchanged, and `accept-data-loss` remains the decision. |

On real processes, all untrimmed entries of 3,000 were served by three members and a retry returned its original offset: under a
new node id, under the old one, and after a trim had deleted files. In the last case the preview counted 1,000 trimmed offsets as lost.

### Not covered

Power loss and TLS on real processes, and a rebuild of a full-size directory or of one that 1.0.0 wrote.

One simulator seed in 400 showed that accepting the loss of a range without exact ids also expires unused ids below a client's highest.

## Third pass

This pass was neither whole nor clean. It used three to five nodes and one controller, on an overloaded machine: about 10 to 60 appends/s in the
runs below. Writers with rising and random ids repeated old requests, and a reader queried random nodes. The responses and every
member's final log were checked against P1 to P4 and P7.

| Faults | Result |
| --- | --- |
| 14 in two runs: read errors during replay and during a copy, a backup restored over or instead of a directory, a clone of a running member, a head killed with paused followers | 16,051 appends, 1,605 retries: no violation |
| 3 adoptions by an empty or old controller, each followed by a kill of the controller and the head, with retention and topic deletion | 2,320 appends, 232 retries: none |
| 10 in two runs with a standby: two disks emptied after each of 5 deletion orders, changes of the chain length, a head killed with paused followers | 20,992 appends, 2,099 retries: none |

Only one truncation occurred. A third run with a standby ended unchecked in the documented wait for `accept-data-loss`: the chain shrank to two members
between the kills, and the script emptied both. The script now kills the controller first.

Three losses came from reading. Each was reproduced on real processes, and not after its fix.

| Defect | Reproduction | Fix |
| --- | --- | --- |
| A topic that is created and deleted on empty controllers leaves a tombstone for log id 0. The adoption applied it to the nodes' log 0. | 2,000 of 2,000 entries deleted on every node | The adoption is refused. Dropping the tombstone is not enough, because running nodes keep it. |
| A topic is deleted in a restored copy, and one node of the copy polls the original's empty controllers. Its catalog is the newest. | The same | The adoption is refused if most nodes list the topic. Otherwise the preview names the deletion. |
| A rebuilt directory with an uncommitted suffix became head without an accepted loss. Both intact members became `DIVERGED`. | 500 entries unreadable, and status advised deleting an intact replica | Recovery prefers every other replica to one with a damaged suffix that was in none of the epochs. |

### Open

- Empty controllers could not distinguish a node of a restored copy, and a rebuilt replica could still displace intact members. Both are fixed;
  see [identity](identity.md).
- A member that regains a range between `accept-data-loss` and its copy of the gap serves the entry, while the others report it lost and status
  is `WHOLE`. This violates P3, and was reproduced in 2 of 2 runs, with a restart and with a pause. It is fixed: see [regained entries](lost-ranges-and-deletion.md#regained-entries).

Checkpoint compaction and the deletion of partial copies were only read. Power loss, TLS, several controllers and directories of 1.0.0 were not covered.
