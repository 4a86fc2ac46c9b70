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

- **Rejected, not built:** `identity` could be changed in place. The queue would then have to send without a stored binding, and after a restart could send the same events to a re-created topic. Or it would wait in silence, which is worse than the error.
- **Test:** `DiskQueueTest.opensFormat1WhileItsConversionCannotBeWritten`, an expected failure.
