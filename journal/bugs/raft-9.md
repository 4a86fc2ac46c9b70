# raft-9: A read error discarded an intact Raft log (also K19, and the test that K26 lacked)

- **Found by:** a model tester.
- **Symptom:** After one EIO at a start, controllers demanded a restore.
- **Cause:** Every exception counted as damage. Ratis also truncated a misread closed segment through the hard link of the backup.
- **Fix:** Files are parsed from memory, only `DamagedLogException` sets a log aside, and an I/O error ends the start. No segment
  shares an inode with the backup. A file that fails its check is read up to 16 times past the page cache, as on the nodes. So is
  every open segment, because wrong zeros look like its end. All decisions of a start use the same bytes of a segment.
- **Test:** `DamagedDirectoryTest.keepsLogWithPeersAfterReadErrorAtStart` (segment, term, snapshot, checksum) and
  `restoresClosedSegmentThatIsTruncatedDuringStart` failed without the fix. So did `keepsLogAfterWrongReadAtStart` for a
  segment, a snapshot, its checksum and the identity; its case for the term failed only because the former code did not read the FIFO.
- **Rerun:** Its scripts passed in one run each. A script with three wrong reads during the verification failed before the repeated
  reads, and passed with them. The script for the closed segment misreads only linked files, which are no longer read; a copy that misreads the rewritten segment passed.
- **Cost:** A start rewrites the closed segments too, and reads the open one 16 times.
