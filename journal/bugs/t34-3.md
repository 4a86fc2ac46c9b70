# t34-3: An older copy that overwrote a sole member's files was admitted

- **Found by:** a model tester, in the third fix of [t1-1](t1-1.md). It is a case of [K3](K3.md).
- **Symptom:** A sole member crashed, and `cp -a COPY/. DIR` restored an older copy over its directory. The node was admitted, and
  acknowledged offset 10 a second time. It is refused if the directory is deleted first.
- **Cause:** The overwritten file `lock` keeps its inode number and creation time, which are the directory's fingerprint.
- **Rejected alternative:** The file's change time, tried with shell commands only. `cp -a` changed it, but `cp -au` did not, and
  `chown -R` did. It would miss some restores, and refuse an intact directory.
- **Proof:** That of K3 applies: no disk has the later entries. File metadata can reveal some restore tools, but not all.
- **What limits it:** The log waits if the copy ends below the commit offset that the controllers have recorded.
- **Test:** `DirectoryLockTest.changesFingerprintWhenFilesAreOverwrittenInPlace` is expected to fail.

## Closed in 1.2.0

- **Fix:** As for [t1-1](t1-1.md). The fingerprint no longer decides whether a log resumes.
- **Test:** The `waitsOn` cases of `SoleMemberScenarioTest` replace the expected failure, which demanded a new fingerprint.
