# A file whose deletion failed was never erased

- **Found by:** a model tester of 1.2.0, as a lead from reading.
- **Symptom:** After one I/O error of `unlink`, a deleted topic's entries and client ids stayed on the disk for ever.
- **Cause:** `FileDeleter` logged the error and forgot the file. Later checkpoints no longer listed it as obsolete, so the next start kept it as foreign.
- **Fix:** The file stays obsolete, and its deletion is repeated every 20 s. So is that of a checkpoint, `ids` or `hints` file.
- **Test:** `ErasureTest.erasesDeletedLogAfterFailedFileDeletions` failed before, with and without a restart.
- **Cost:** A file that can never be deleted causes a warning every 20 s.
