# An adoption ignored a history that starts after an earlier one

- **Found by:** a model tester (tools-1 of 1.2.0).
- **Symptom:** After `set-archive none`, a trim and the same URL, `--from-backup` gave up 100 archived entries.
- **Cause:** A later history counted only if it had the last entry of the earlier one, which it cannot have if it starts after that.
- **Fix:** A history that adds nothing to the replica excludes no later one.
- **Test:** `ArchiveRootTest.findsTheEndOfAHistoryThatStartsAfterAnEarlierOne`.
- **Cost:** None.
