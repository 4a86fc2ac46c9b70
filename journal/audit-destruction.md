# Audit of the destructive paths

The question: can an acknowledged entry be lost while an intact copy exists, or be stored twice?
All runs used real processes. The first three passes ran on loopback, without TLS, and used SIGKILL instead of power loss.
The last section lists what is [open](#open).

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

### Fixed later

- Empty controllers could not distinguish a node of a restored copy, and a rebuilt replica could still displace intact members. Both are fixed;
  see [identity](identity.md).
- A member that regains a range between `accept-data-loss` and its copy of the gap serves the entry, while the others report it lost and status
  is `WHOLE`. This violates P3, and was reproduced in 2 of 2 runs, with a restart and with a pause. It is fixed: see [regained entries](lost-ranges-and-deletion.md#regained-entries).

Checkpoint compaction and the deletion of partial copies were only read. Power loss, TLS, several controllers and directories of 1.0.0 were not covered.

## Fourth pass

This pass was whole, and not clean: one loss and one wrong answer came from reading. Each run had an 8-core machine, at first shared by two clusters, with
TLS, three or four nodes, and three or five controllers. The [audit](../testing/audit/README.md) recorded about 1,000 appends/s from all its clients and checked every
promise. Another topic with retention by size took up to 3 or 8 MB/s, so that the shared files were compacted. Five runs began with directories of 1.0.0.
The last column counts acknowledged attempts, retries included.

| Path | Faults | Appends |
| --- | --- | --- |
| Truncation; rebuild of a member | 3 heads with an unreplicated suffix, killed around its truncation and sometimes rolled back. 3 such directories rebuilt, one into an adoption | 124,293 |
| Rebuild of a sole survivor | 8 times: two disks emptied, the loss accepted, and the survivor killed again | 78,228 |
| Adoption, restore, retention, topic deletion | 2 double adoptions with unequal replicas. A backup with a removed age limit. A member that missed a deletion and a creation of one name | 96,641 |
| Restored copy | 4 copies beside the original, which trimmed and deleted the topic. Their nodes then polled the original's live or empty controllers | 176,775 |
| Accepted loss | 6 batches damaged on all members and given up. An intact backup returned, mostly into an adoption | 347,443 |
| Surplus replica | 4 drained nodes restored from a backup after their deletion order, with the controllers and another disk emptied | 100,513 |
| Partial copy | 5 throttled targets whose disks filled, with 36 deleted ranges, then kills or an adoption | 130,655 |
| The same two | 6 earlier attempts, whose faults missed the deletion | 295,102 |
| Trim, client index, suspect files | 3 losses of ids, hints and indexes on two members after a trim. 2 times data files hidden on one member, and another node's pages written into a second's | 164,578 |
| Checkpoint compaction; Raft log and snapshots | 12 pauses, kills and adoptions on a growing checkpoint log; the second run completed 6 compactions. 3 times flipped bits in the logs or snapshots of up to two of five controllers, after retention was turned off | 381,365 |
| File reclamation | 5 power losses of the machine with all servers, with the recorder on another and without TLS | 211,025 |
| After the epoch fix below | 7 more of the restore, topic deletion, truncation, rebuild and suspect-file faults | 212,126 |

No run lost, duplicated or reordered an entry. Two retries of a given-up entry were appended again, as documented for a range whose ids did not survive.
One more run was not checked: it rebuilt the only directory and emptied the controllers too, so the topics lost their names.

| Defect | Reproduction | Fix |
| --- | --- | --- |
| All controllers are put back to a backup without `controller restore`, while the nodes of a later chain are down. The log resumes from the former members. | Real processes, 9 of 9 runs: acknowledged offsets assigned again | None is possible without waiting for all nodes at every cold start. It is now an assumption. |
| That recovery reused an epoch. A returning replica joined with other entries, and the chain was `WHOLE`. | Real processes: `log compare` failed, and passed after the fix | [Epochs skip the outage](controller-restore.md#an-unnoticed-rollback), and the replica is `DIVERGED`. |
| An adoption merged two topics to which the two histories had given one log id. | In the controller's model | It is refused. |

Not covered: read errors from the kernel, wrong clocks, network partitions, and power loss during a rebuild, an adoption or a copy.

## Fifth pass

This pass was whole, and not clean: it found two losses, both through read errors. Two clusters shared each 8-core machine, with three or four nodes and three or five
controllers, mostly with TLS, under the load of the fourth pass. Each server had its own ext4 on a loop device. Nearly every kill was a power loss, by a shutdown of
the file system without a flush of its journal. In most runs, other faults overlapped the aimed one at random:

| Fault | Method | Count |
| --- | --- | --- |
| Power loss | As above | 439 |
| Partition, sometimes of one direction's connections | Routing rules on socket marks | 92 |
| Read errors on one or all nodes | `EIO` from a preloaded `read` and `pread`. Twice the kernel failed a shrunken device | 184 periods |
| One wrong clock, from 400 days behind to 100 years ahead | A preloaded `clock_gettime` | 153 steps |

The last column counts acknowledged attempts, retries included.

| Path | Aimed faults | Appends |
| --- | --- | --- |
| Resumed copy | 3 targets lost power or were killed up to four times each, and were then the only holders. One had a partial copy at all four | 178,099 |
| Retention by age | 8 wrong clocks of a head or a controller, while the other nodes were down or cut off | 123,149 |
| Truncation, adoption, Raft log | Cut-off heads that lost power around their truncation; power loss right after an adoption; read errors in starting controllers | 105,218 |
| Compaction, suspect files | Read errors and power loss on all nodes under low space; failing devices under a copy | 120,315 |
| Rebuild | Of a sole survivor from 1.0.0, interrupted by a power loss; of members, alternating with hidden and misdirected files | 174,613 |
| Topic deletion, restore, restored copy | The fourth pass's faults | 272,377 |
| Surplus replica, partial copy | The same, with 12 executed orders | 237,381 |
| Accepted loss, client index, trim | The same | 164,918 |
| Checkpoint compaction | The same, 6 times | 98,286 |
| Copied controller directories, after the fix | All copied back twice while the later chain was down; one or all directories moved 4 times | 68,217 |

None of these 21 runs lost, duplicated or reordered an entry. Two had false refusals. One is under [Open](#open). In the other, a node with a skew of 100 years refused three HTTP appends as `UNAUTHENTICATED`; credentials now expire by the cluster time. Two more runs reproduced defects.

| Defect | Reproduction | Fix |
| --- | --- | --- |
| `node rebuild` took temporary read errors for damage. It succeeded, and the accepted loss gave up intact entries. | Real processes under load, with 15% of the reads failing: acknowledged entries lost, and retries appended again | It fails at a read error. |
| Ratis truncated or deleted a segment of the Raft log if one read failed during a start. It also deleted the last segment if its header was damaged. | One controller and one `EIO`: a segment was deleted in 2 of 2 starts, and one of them led with an older table | Ratis throws, and only a verified torn write is removed. 6 of 6 starts then kept every byte. |
| All controllers are copied back from a backup, as in the fourth pass. | Real processes under load: 1,190 violations of P1 | [The leader waits for all nodes.](controller-restore.md#copied-directories) |

Empty controllers now halt as soon as a node with data polls, and a rebuilt directory keeps its source's catalog. A run of the latter stalled and was not checked: no node
had a cluster id, so none relayed the adoption. The catalog now has that id.

In the first two rounds the script did not sync its backups before a power loss, so some were damaged as well as old. Not covered: packet loss in one direction of a connection,
the power loss of a disk with a volatile cache, file systems other than ext4, and a read error in a controller's snapshot, whose new check has no test.

## Sixth pass

This pass was whole, and not clean: it found three defects, all in a controller's start. It used the fifth pass's machines, load and power losses, and added these faults
through a preloaded library. The counts are those of the checked runs below.

| Fault | Count |
| --- | --- |
| At an `unlink`, `rename` or `ftruncate` in a data directory: an exit before or after the call, `EIO`, or a delay of 4 s | 247 |
| The same at one of the four syncs after a truncation, a trim, a deletion order or a topic deletion | 18, 19, 1 and 3 |
| `EIO` from a write or a sync | 36 |
| `EIO` from `open`, `stat`, `access` or `opendir` | 715 |
| A flipped bit in the result of one read | 16,971 |

The last column counts acknowledged attempts, retries included.

| Path | Other faults | Appends |
| --- | --- | --- |
| Truncation, adoption | Rollbacks of the truncated head, 6 partitions, and a double adoption. One run began with directories of 1.0.0 | 178,510 |
| Resumed copy | 4 interruptions of a target that was then the only holder | 110,514 |
| Rebuild | Of a sole survivor, with 15% of the reads failing: it failed, and a later attempt kept every entry | 98,614 |
| Compaction under low space; rebuild | A mistaken rebuild of every running node, 4 times. The outputs were started, and shared their data files with the nodes | 133,866 |
| Topic deletion, retention by size | 2 re-created topics, and controllers copied back to a size limit that had been lifted | 190,782 |
| Surplus replica, partial copy | 15 removals by deletion order | 409,497 |
| Accepted loss, client index, trim, rebuild of a member | The fourth pass's faults | 142,249 |
| Restored copy, retention by age | 2 copies and one wrong clock | 123,049 |
| Checkpoint compaction | The fourth pass's faults, 3 times | 77,304 |
| Suspect files; Raft log | Hidden and misdirected files; read errors in a starting controller. Two short runs on tmpfs, without TLS or power loss | 32,389 |
| Copied controller directories, after the fix | The last two defects below, once each | 9,597 |

None of these runs lost, duplicated or reordered an entry. In three, the chains were not all whole for 60 s while the faults continued, and in one a `log compare` timed out
on a node that had exited. One run never created its checkpoint topic, so those calls failed.

| Defect | Reproduction | Fix |
| --- | --- | --- |
| One failed `stat` or `opendir` during a start deleted the last Raft segment, the snapshot, or the whole log. `File.length` and `Files.exists` hide errors, in Ratis and in `RaftFiles`. | A sole controller without load, failing each of 104 calls once: 6 starts led with an older table, one with an empty one, and one deleted the snapshot | `DurableFiles.isPresent` throws, and `FileCheckTest` forbids the other checks. `RaftBackup` keeps hard links until Ratis has loaded all that was verified. With each of 165 calls failed, that start or the next led with the full table. |
| All controllers were put back to a backup of hard links (`cp -al`), whose stamps were still valid. | Real processes under load: 1,011 violations of P1 and one of P2 | A renewal empties the former stamp. |
| A failed `access` hid the stamps of copied directories. | Real processes under load: 141 violations of P1 and 3 of P2 | A stamp that cannot be read counts as a copy's. |

Ratis's checks cannot be replaced from outside, and verifying after its start would notice the deletion without undoing it. Hence the links.

Seven more runs ended unchecked. Five had errors of the script; one of those reported four violations of P7, whose predecessors were at offsets that it had not read yet.
One was stopped for time. In the last, two of five controllers had damaged files and a third set its log aside after a flipped read, so the group waited for `controller restore`.

Not covered: damaged controller snapshots under load in a checked run, file systems other than ext4 and tmpfs, volatile disk caches, and hint files above 64 MiB.
Most runs used the build before the fixes.

## Seventh pass

This pass was whole, and not clean: one defect lost and duplicated acknowledged entries, two destroyed Raft entries, and one gave a wrong answer. It ran on one overloaded
machine, with three or four nodes and three controllers, each on its own tmpfs. So it had no power loss, and only one run had TLS. A preloaded library added these faults:

| Fault | Count |
| --- | --- |
| At an `unlink`, `rename` or `ftruncate`: `EIO` after the call took effect, `ENOSPC`, or `SIGTERM` | 406 |
| The same at one of the four syncs after a truncation, a trim, a deletion order or a topic deletion | 22, 46, 2 and 4 |
| A short read or write | 122,788 |
| A read that returns zeros, or the content of another offset | 24,860 |
| A write that is silently dropped, on one node | 105 |
| `EIO` in the middle of a directory listing | 42 |

The last column counts acknowledged attempts, retries included.

| Path | Other faults | Appends |
| --- | --- | --- |
| Truncation, adoption, topic deletion | The fourth pass's faults, in two runs | 186,076 |
| Raft snapshots, restore, trim, client index | Snapshots damaged on two running controllers while the third was refilled, and again before their restart | 152,030 |
| Accepted loss; rebuild of a sole survivor | The fourth pass's faults | 137,831 |
| Rebuild | Killed, and then run with short reads | 35,728 |
| Resumed copy | 4 interruptions of a target that was then the only holder | 65,766 |
| Retention by age; checkpoint compaction | One wrong clock; 3 interruptions | 167,960 |
| Restored copy, suspect files, compaction under low space | The fourth and fifth passes' faults | 99,229 |
| Surplus replica, partial copy, rebuild of a member | 12 removals by deletion order | 134,367 |
| Copied controller directories, after the fix | The first defect below | 38,149 |

None of these runs lost, duplicated or reordered an entry. The first had misreads on all four nodes and twice the rate of exits, and its chains were twice not all whole for 60 s. Every replica
then reported a damaged suffix, so all logs waited for `accept-data-loss`, which lost no acknowledged entry. Later runs had misreads on one node, paused the faults after 12 s of a recovery, and always recovered.

| Defect | Reproduction | Fix |
| --- | --- | --- |
| Two controllers were copied back from a backup, and elected the third, which had been down since then. Its stamp was valid, so it waited for no node. An empty controller could do the same. | Real processes under load: 4,246 violations of P1 and 63 of P2 | [The peers of a copy count as copies.](controller-restore.md#copied-directories) |
| The removal of a torn write read the open Raft segment again, and truncated it in place at whatever that read had corrupted. | A sole controller without load, with one bit flipped in each of 22 reads: one start led with table version 15 instead of 36 | The state is recorded and the backup is made first, and the truncated segment is a new file. |
| Ratis deleted a closed segment whose header it read as zeros, and the check of its start looked only at the last entry. | The same with zeros: one of 22 starts destroyed the first segment, and the controller never started again | Every entry after the snapshot must be loaded. |
| A range was given up and a read failed with `OFFSET_LOST`. All controllers were then emptied, and the only node with the gap was put back to an intact backup. All members served the original entries again. | Real processes under load, once | None; it is a known defect. The catalog had the range, but a lost decision may have assigned its offsets again. A whole fix withholds `OFFSET_LOST` until every member has synced the gap. |

Two more runs ended unchecked, through errors of the script. One reported two violations of P7, whose predecessors were acknowledged at lower offsets that it had not read yet.

Not covered: power loss, file systems other than tmpfs, directories of 1.0.0, an age limit that expires entries, and hint files above 64 MiB.

## Open

- No whole pass has been clean yet.
- A rollback of all controllers by block-level snapshots, or to a backup of 1.0.0, can assign acknowledged offsets again without `controller restore`.
- An empty node answers `UNKNOWN_TOPIC` if it has joined empty controllers and no node with data has polled them yet.
- A controller with peers sets its Raft log aside after a temporary read error in its verification. If a majority does, the table must be rebuilt from the nodes.
- A node exits if a read fails during a write.
- A controller whose write of `raft-meta` fails as it starts an election stops campaigning, and does not exit. If only it can be elected, as after `controller restore`, there is no leader until it is restarted. This happened once, in a run after the seventh pass's fixes.
- An accepted loss can be forgotten; see the [known defects](../docs/known-issues.md).
- A read that returns wrong bytes without an error during a node's start counts as damage, and is not repeated. On all members it makes a log wait for `accept-data-loss`.
- From reading only: Ratis may truncate a closed segment in place, and so its link in the backup, if a read returns zeros from an entry's first byte to the end of the file.
- `LivenessTest.resumesAfterRepeatedPowerLossOfMajority` failed in 3 of 19 executions on an overloaded machine, once without this pass's changes. A restarted follower behind a half-open connection got no entry for 30 s. The cause is unknown.
- If no node has a cluster id or a catalog, an empty node must join the empty controllers first, because only it can relay the adoption.
- A client with random ids that 1.0.0 has trimmed stays expired after the upgrade, and needs a new client id.
- The [mixtures with a restored copy](identity.md#not-solved) that go unnoticed.

## Details behind docs/guarantees.md (1.2.0)

### Fault model

| Assumption | Needed by | If it is false |
| --- | --- | --- |
| One member of the chain that committed an entry keeps it, or a node to which the controllers moved that member's copy. | P1 | Status names the offsets. Only `chainlog log accept-data-loss` gives them up, and every other entry stays. |
| One of the disks that are left of a chain has all its synced writes. If only one is left and it has restarted, the log waits for an operator to say so. That includes a [sole member](../docs/membership.md#sole-members) that was not shut down. | P1 to P4 | No disk has the later entries, so those after the commit offset that the controllers last recorded can be lost unnoticed. |
| A node that is declared lost or removed does not run, and a lost node's disk is not intact. Both commands refuse a node that answers, except to give up its earlier directories. | P1, P3 | A restarted member is trusted although another knows more. A chain that runs behind a partition still serves a range that was given up. |
| Most nodes in an adoption are originals, and no controller directory of a restored copy replaces an original at its address. | P1 | The copy's history can win. See [copies and backups](../docs/controllers.md#copies-and-backups). |
| Most controllers are not resumed from a snapshot of their memory. After a loss or restore of the controllers, most nodes keep their catalogs, or all are started before the adoption. Nobody creates a topic on empty controllers. | P1 to P4 | The controllers cannot know of the later chains, whose offsets can be assigned again. |
| If the controllers start from a snapshot without `controller restore` while a node is down, then most nodes run with their latest catalogs, and nobody runs `log resume`. | P1 to P4 | The running disks equal those after a power loss, so a log can resume from an earlier chain and assign offsets again. The later entries remain only on the nodes that are down. |
| A restore of a whole cluster has `--from-backup` and the cluster time is right, before it and in it. | P3 | Offsets of the history that the restore gives up can be assigned again. |
| An upgrade from 1.1.0 has been [finalized](../docs/operations.md#rolling-restart-and-upgrade). | P3, and the wait for one restarted disk | As in 1.1.0, an accepted loss, an adoption and a re-created topic assign offsets again, and one restarted disk resumes a log. |
