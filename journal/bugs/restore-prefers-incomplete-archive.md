# A restore preferred an incomplete new archive

- **Found by:** a model tester (tools-3 of 1.2.0).
- **Symptom:** During a move between two URLs, a restore of both had 84 of 400 entries.
- **Cause:** Only the times of `set-archive` were compared.
- **Fix:** The former archive is taken if it continues a log of the new one. If each has more of some log, the restore is refused until `--history` chooses.
- **Test:** `ArchiveRestoreTest.selectsTheFormerArchiveUntilTheNewOneHasItsBacklog`.
- **Cost:** A topic has one URL, so a restore cannot combine the logs of both.
