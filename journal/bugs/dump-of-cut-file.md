# dump-of-cut-file (partly open): `node dump` missed the lost end of a file without an index

- **Found by:** A model tester of 1.2.0 (storage-10).
- **Symptom:** `node dump` exited 0 for a stream file that was cut or zeroed at a record boundary.
- **Cause:** It compared a file's end only with its index, which a checkpoint writes later.
- **Fix:** A stream file without `END` is also incomplete if the same process has written to the next file, or if it is the newest one of a data directory and has no preallocated space after its last record.
- **Rejected:** That second test for any file. A checkpoint cuts a file that a restart has ended to its last record, so a lone copy of it would count as damaged.
- **Second fix:** A copy file has neither `END` nor preallocated space, so the dump also compares each file with the length that a checkpoint lists (`CheckpointedLengths`). A copy file that none lists was not durable yet. `reportsCopyFileWithoutIndexThatHasLostARecord` failed before.
- **Open:** The newest stream file, zeroed from a record on, leaves exactly the directory of a node that crashed before that record. The `shutdown` record is no proof either: it outlives later starts, truncations and deletions.
- **Test:** `DataFileDumpTest`, in which `reportsNewestFileThatIsZeroedFromARecord` is expected to fail.
- **Cost:** None.
