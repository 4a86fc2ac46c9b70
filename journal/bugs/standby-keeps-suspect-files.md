# After a power loss, a standby never erased deleted topics (storage-4 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A data file with a deleted topic's payloads stayed on a node that had returned from a torn write as a standby.
- **Cause:** A torn write makes the replayed files suspect for every log's suffix. Only a member, or a trimmed replica without a role, released them.
- **Fix:** A learner releases them once it has synced the marker of a running epoch, and committed up to it and past its gap. That head has every earlier committed entry. Ranges that the learner has skipped stay suspect until it has copied them.
- **Test:** `StandbyScenarioTest.releasesTheSuspectFilesOfAStandbyWithATornWrite`.
- **Cost:** None.
