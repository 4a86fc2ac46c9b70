# The retention preview denied a loss in an archived compacted topic

- **Found by:** a model tester (tools-4 of 1.2.0).
- **Symptom:** It said that readers lose nothing, and one lost 17 of 18 entries.
- **Cause:** It tested for an archive, although the nodes serve nothing from that of a compacted topic.
- **Fix:** It uses `ArchiveReference.isServed`.
- **Test:** `ArchiveRestoreIT.restoresACompactedTopic`.
- **Cost:** None.
