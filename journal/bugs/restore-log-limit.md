# restore-log-limit: a restore took at most 2,048 logs, and a cluster can have 16,384

- **Found by:** a model developer, by arithmetic.
- **Wrong guess:** That a restore is one Raft command, which Ratis limits to 4 MiB, and so needs a protocol of several steps. `CommandSubmitter` already divides a large decision into parts that apply together.
- **Cause:** The check itself, and the nodes' limit of 1 MiB for an admin's request.
- **Fix:** The limit is the cluster's, and the request may have 8 MiB.
- **Test:** `ArchiveRestoreControlTest.restoresAsManyLogsAsAClusterCanHave`.
