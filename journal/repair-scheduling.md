# Repair scheduling

1.0.0 compared a node's free space with one log at a time, and not at all for an urgent repair. On disks that hold one log, two
copies shared a spare and neither finished, or an urgent copy filled the disk of a healthy log.

- **Reservations are in the replicated state.** Deriving them from reports needs no format, but a new leader would see none until
  every node has polled, and a restarted target would lose its space.
- **A log that cannot commit and fits nowhere** could wait for a node, or take a member that copies nothing. The second keeps
  appends on two disks. Without a bound those appends also fill the disk, only later, so the member gets a quarter of the free space.
- **The wait for an absent holder.** The first choice was the time that copying its bytes again takes at 1 GB/s. That added 7 s to
  the 8 s repair of an 8 GiB log in the controller's model, and failed its time limit. It is now 1 s for each 10 GB: nothing below 15 GB,
  200 s at 2 TB. A copy's target gets at least 20 s.
- **Displacement.** A returning target used to need less than half of the spare's remaining bytes, so one at 40% lost to an
  empty spare. Any clear saving now suffices. In the model a restart at 40% copies 1.00 times the log.
  A first version copied 1.25 times when the leader changed during the wait, because the new leader had no report of the absent target and ended the wait.
- **The node's reserve.** The first run on real machines (3.3 GB disks, logs of 1.2 GB) failed before any fault. Reservations counted
  the 1 GiB that a node keeps free as available, so a copy filled the disk, was discarded to free it, and started again: 3.5 GB copied for
  0.6 GB stored. The model's disks had no reserve. Moves out of a shared rack had also put two growing logs on one node within
  seconds of a removal; they now wait 10 s and need headroom.

## The loss of a rack on real machines

Four logs on 14 nodes of 2 cores in three racks, with TLS, 6,000 appends/s and retention by size. Each disk holds one log and not two. One rack
with four replicas freezes, and two spares remain. A copy's target is killed at 36% and a source at 66%. Two nodes are added 120 s after the loss.
No run had a violation or an unacknowledged append, but the check of the third did not finish in time.

| Run | What went wrong | Cause | Change |
| --- | --- | --- | --- |
| 1: logs of 1.3 GB | Both restarted targets went to another short log, and both copied that one. Three logs stayed short. | A crashed member leaves as a learner, because its poll connection closes a moment later. That did not restart its timer, so the reservation expired at once. The model closed the connection first. | The timer restarts, and a short chain keeps the reservation. |
| | | The second learner stayed as a standby. | No incomplete standby stays beside a large copy. |
| | 23 removals, most for a stalled disk | With less than 2 GiB free, compaction rewrote the oldest file whenever a sixteenth of it was trimmed: every 2 to 10 s. | Only from 1.25 GiB. In a test the rewritten bytes fell from 16 times the log to under 2. |
| 2: logs of 1.9 GB | Two disks filled before any fault. | While the logs grew, slow members were replaced by nodes that already had a log. | An optional copy needs space for the retention sizes, unless a member lacks as much. |
| 3 | Nothing, but the script missed the source. | | |
| 4 | Nothing | | |

In run 4 one log took its standby at once, and one was whole after 82 s, at a cap of 30 MB/s and with 0.99 times its bytes copied. The other two
reported the missing space, and were whole 75 s after the nodes were added. The worst append took 1.3 s. Newly started targets were still removed a few times
for syncs of 50 to 110 ms, which was not traced.

Run 2 also showed a state that stays: a node with old replicas of two short logs has space for neither. Deleting one would trade a copy of one log for a copy of
the other, so both wait for a node.

## Details behind docs/membership.md (1.2.0)

### Repairs

A short chain recruits a former member at once, and a spare once it has been short for 1.5 s (100 ms if it is busy and a node has no replica, and at once if it
cannot commit otherwise). The shortest chains choose first. Candidates are ranked by shared sites, hosts and racks, bytes to copy
and [load](../docs/placement.md#replicas). A former member that returns later displaces a spare that has more to
copy. A learner gets a competitor if its disk is full, if it is not ready after 1.5 s, or is stalled while a busy chain has been short for 100 ms, and a member whose copy makes no
progress for 30 s is replaced, unless it waits for other copies on its node.

**A copy reserves its disk space** (`SpaceLedger`): the bytes to copy, 5% and 32 bytes per entry for indexes, and the log's growth
during a copy at 100 MB/s. It starts only where that fits beside the other reservations, and stops if something else takes the space.
Status says how many bytes the best node lacks. Nodes on which all logs can reach their retention sizes come first. A move for balance or for
slowness takes no other node, unless a present member lacks as much space.

| Situation | What happens (`CopyPlanner`) |
| --- | --- |
| A holder is absent, and two members have the whole log | A spare joins, but at first copies only what that holder lacks. It waits 1 s for each 10 GB on the holder, from 1.5 s to 5 minutes. |
| A copy's target restarts or is removed | The same, for at least 20 s. The target resumes its copy when it returns. While the chain is short, it keeps its reservation. |
| The log fits on no node | The chain stays short until space is freed or a node is added. |
| The same, and the chain cannot commit | A node joins without copying, and stores new entries in up to a quarter of its free space. When no node has such space left, this log refuses appends with `DISK_FULL`, and the others go on. |
| No replica has the whole log, or space for it | The head fetches older entries from their holders for each read. Each replica applies the retention limits to its own entries, and the highest trim offset counts. |
