# last-entries-of-sole-survivor: a lost end took entries that every later head had

- **Found by:** the simulator, in seeds 540139 (on d6f59ff7) and [132017638](seeds-after-the-speed-work.md). The other cases were found by reading. 1.2.0 kept all of a survivor's entries.
- **Symptom:** `accept-data-loss` or an adoption gave up acknowledged entries above the survivor's stored commit offset, although no other entry could have committed there.
- **Cause:** The controllers knew a head's first offset only once its epoch was recorded as active, and only at cluster version 5. So they assumed that a head had nothing if
  it had restarted or was on a new disk and its epoch never became active (both seeds), and for every active epoch before the finalization. An adoption ignored a restored table altogether.
- **Fix:** The controllers choose each head from a report, so they know a lower bound of its log when they start the epoch. A recovery has always stated it in its reason, and now every running epoch does (`HeadClause`).
  `HeadHistory` takes the minimum over the later heads. That holds whatever the survivor's disk has lost. A table of any age confirms entries up to its recorded commit offset in the same way.
  With `--current-disks`, a restarted member without an epoch's marker also proves that the epoch never committed.
- **Also fixed:** after an adoption had hidden a suffix, the preview of `accept-data-loss` named a resume offset above it, and a second adoption before the log's first epoch would have served it (by reading).
- **Test:** `UnconfirmedEntryScenarioTest`, of which seven new tests fail without the fix. Two more check that a replaced entry stays hidden. Seed 132017638 passes.
- **Changed test:** `RecoveryTest.refusesOlderHistoryWithHigherOffsetThanPreview` gave the former head 400 uncommitted entries, after the next head had reported them. That head now lacks them; the assertions are unchanged.
- **Cost:** About 20 to 50 bytes in each reason.

## Options

| Option | Assessment |
| --- | --- |
| A position in `EpochRecord` | Needs cluster version 5, and the records are dropped at each activation and for equal member sets. |
| **A clause in the reason of the reconfiguration** | Chosen. It needs no format, and reads the recoveries that 1.2.0 has recorded. It parses text, and reaches back 2,000 reconfigurations of all logs. |
| Trust a member without the marker if it runs on its original files | A block snapshot and a disk that loses synced writes keep the files' identity, and the operator has just refused `log resume`. It could serve a replaced entry. The head's position makes it unnecessary for both seeds. |
| Count two lost directories of one node as one in an adoption | Built and removed. It needs most catalogs and a log without a standby, which rarely coincide. |

## What stays

The controllers are lost too, or restored from before the entry; the expected failure shows that. Or a running member became head after a report that lacked the entry, and its chain was lost before the
activation was recorded at cluster version 5. After a crash the members report at once, so that needs a planned handover or lost polls. In each case the disks and the table equal those of a run that replaced the entry.
