# restore-log-limit (open): a restore takes at most 2,048 logs, and a cluster can have 16,384

- **Found by:** a model developer, by arithmetic.
- **Cause:** The restore is one Raft command, so that it is atomic. Ratis's limit of 4 MiB allows about 2,800 logs.
- **Fix, not built:** Commit the settings first, then the topics in several commands, and then a mark that ends the restore. A repeated command continues after the last committed topic.
- **Test:** `ArchiveRestoreControlTest.refusesTopicsOfTwoClustersAndAClusterWithTopics` checks the controllers' refusal. The command line refuses before it plans any log.
