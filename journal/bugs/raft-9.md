# raft-9: A read error discarded an intact Raft log (also K19, and the test that K26 lacked)

- **Found by:** a model tester.
- **Symptom:** After one EIO at a start, controllers demanded a restore.
- **Cause:** Every exception counted as damage. Ratis also truncated a misread closed segment through the hard link of the backup.
- **Fix:** Files are parsed from memory, only `DamagedLogException` sets a log aside, and an I/O error ends the start. No segment
  shares an inode with the backup. A verification that reads wrong bytes without an error still counts as damage: there is no
  second read past the page cache.
- **Test:** `DamagedDirectoryTest.keepsLogWithPeersAfterReadErrorAtStart` (segment, term, snapshot, checksum) and
  `restoresClosedSegmentThatIsTruncatedDuringStart` failed without the fix.
- **Rerun:** Its scripts passed in one run each.
- **Cost:** A start rewrites the closed segments too.
