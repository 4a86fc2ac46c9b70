# Four seeds that fail after the speed work

- **Found by:** the simulator, in 4 of 20,000 seeds on commit 0464a2fd. All four reproduce on 87f70a2b, which has the same product and simulator code: `testing/simulator/run --first-seed SEED --seeds 1 --trace`.
- **State:** none is fixed, no check was changed, and the seeds are their only tests. Whether they also occur in 1.2.0 was not tested. Times are simulated.

## 132008208: trimmed, but the object is damaged

An artifact of the simulator. A copy of `FaultyObjectStore` that traces its bit flips shows it:

1. At 10.798 s the store flips bit 0 of byte 17 of a 48-byte section in an upload. Three verifications fail, and a trim past the object is refused.
2. At 11.091 s the store damages a read of that section, and draws the same byte. The second flip undoes the first.
3. The archiver receives the original bytes, verifies them and reports the offset, so the log may trim.

The object was never valid in the store, but that read equals one of an intact object. A later successful verification clears a reported damage, as it must after a damaged read.
The fault model should not let the damage of a read cancel that of a write.

## 132010376: the archive is incomplete

A product bug, [since fixed](archive-fork-at-trim-offset.md): the archiver and the nodes wait for each other. No entry is lost.

1. The log is archived below offset 59 and trimmed below 58. The last object holds only offset 58.
2. The controllers are restored, and the adoption starts a new history. At 7.269 s one read of that intact object is damaged.
3. `HistoryPlanner.findLastIntactObject` does not repeat the read, and the new history is stored with `forkOffset=58`, which equals the trim offset.
4. Before it reports the history, `LogUploader.adoptObjects` compares the last shared entry, offset 57, with the log. That entry is trimmed, so the node reads it from the archive.
5. The controllers know no history yet, so `ArchiveReader` calls `HistorySelector`. The new history lacks the old one's offset 58, so it finds a conflict, and the node answers `UNAVAILABLE`.

Only the archiver's report would end the conflict. It still repeats the read at 130 s, with an empty `failure` in the archive status. Until then nothing is archived or trimmed, and the nodes cannot serve trimmed offsets.
By the same code, an object that is really damaged has this effect too, so a repeated read is no complete fix. The comparison must not depend on a selected history.

## 132010521: two members in one site

A delay of 60 s by the product's rule, which exceeds the check's 45 s. It has neither cause of [the earlier bug](chain-stays-in-two-sites.md).

node1 is the only node of its site. Its disk stalls, and it is named in the fence at 13.506 s, so `LogTimers` avoids it for `AVOIDANCE_MS`. The faults end at 13.532 s, and from 15.1 s on node1 is a standby with all entries.
`Balancer.isTarget` refuses an avoided node even if it would add a site. In a diagnostic run with a longer timeout, node1 joins at 74.557 s and the seed passes. The chain has three members in two sites meanwhile.

## 132017638: hid the committed entry

A product bug of the kind `last-entries-of-sole-survivor`, [since fixed](survivor-entries-that-every-head-had.md).

1. In a chain of two, offset 15 is acknowledged at 9.544 s. The tail, node0, crashes 70 ms later, and restarts with the entry but with commit offset 15.
2. The head, node1, is wiped, copies the log and leads epoch 3. node0 stores no position of that epoch. Then node1 is destroyed and declared lost.
3. The operator runs `adopt-node-state`. Its result says that it gives up offset 15, because a lost chain may have acknowledged other entries there. The entry stays on node0's disk.

The head's storage did change here. The checker reports the loss because `Operator` calls `allowLossOfUnconfirmedEntries` only before `accept-data-loss`, not before an adoption.
The trace shows no restore of the controllers, and they had recorded epoch 3, so the trigger is wider than the one that the known issue had named. Why they required an adoption was not traced.
