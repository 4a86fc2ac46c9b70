# t22-6: directories of 1.0.0 on a file system without a free block (partly open)

- **Found by:** A model tester, on real processes.
- **Symptom:** `DiskQueue.open` and a node's start failed with "No space left on device". Nothing was lost. Release 1.0.0 neither sends nor serves reads on such a disk.
- **Cause:** The conversion writes files, and 1.0.0 left no reserve. A queue needs its new `identity` and its topic bindings, and a node its converted ids.

## Node

- **Fix:** Converted ids that do not fit stay in `WriteBackDirectory`. The directory sync that precedes the first checkpoint writes and syncs them. Until that checkpoint no file of 1.0.0 changes, so a crash only repeats the conversion.
- **Test:** `FormatCompatibilityTest.opensVersion1DirectoryWithoutFreeSpace` and `survivesPowerLossAtEachOperationOfADeferredMigration`, seen to fail without the fix.
- **Rerun:** The nodes start, and status names the full disks. With one full disk of three, the log is available. Once space is freed, all recover without a restart, and again after a kill. With three full disks, the script's read still fails.
- **Cost:** Memory until the first checkpoint. The files are limited to the size of the client cache, above which the start fails as before.
- **Open:** A log waits while all its holders are in that state, also with added nodes. A restarted member must sync a checkpoint and a marker (P5, P8), and an added node needs stored catalogs. Each takes a block. A directory need not have a spare one: its last stream file can be empty, and its checkpoint can refer to every other block. `startsNewEpochOfVersion1DirectoryWithoutFreeSpace` is expected to fail.

## Disk queue

- **Fix:** If `identity` cannot be replaced, its one differing byte is overwritten. A binding that cannot be written to `topics` becomes the name of an empty file (`BindingMarkers`), which is created or renamed atomically and synced before an event is sent. A torn record that cannot be saved stays in its segment, and delays no event.
- **Test:** `DiskQueueTest.opensFormat1WhileItsConversionCannotBeWritten`, `FullDiskTest.bindsTopicWithoutWritingData` and `sendsEventsOfSegmentWhoseTornRecordCannotBeSaved`. Seen to fail without the fix.
- **Rerun:** All 4,061 events arrive from a full tmpfs of 4 MiB, and all 12,181 from one of 12 MiB, which then accepts new events.
- **Limit:** On 4 MiB, the only segment has a torn record, so it stays until a block is free. Meanwhile the queue refuses new events, and `waitUntilSent` reports the full disk. A full [copy-on-write file system](queue-copy-on-write.md) refuses the overwrite.
