# t29-5: An unsynced truncation made two controllers discard their Raft logs

- **Found by:** a model tester, with a modelled power loss.
- **Symptom:** After two partitions and a power loss, no leader was elected until `controller restore`.
- **Cause, fix, test and cost:** Those of [raft-unsynced-truncation](raft-unsynced-truncation.md).
- **Rerun:** Its script passed in one run.
