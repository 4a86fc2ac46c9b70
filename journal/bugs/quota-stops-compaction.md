# A quota for all client ids stopped compaction (kafka-4 and reports-5 of 1.2.0)

- **Found by:** two model testers.
- **Symptom:** After `quota set client-id '*' 10kB`, every snapshot failed with `QUOTA_EXCEEDED`. Replaced values stayed readable, and abandoned pages filled the snapshot log.
- **Cause:** Quotas applied to the compactor, which appends groups of 256 KiB and abandons a snapshot after one timeout.
- **Fix:** Snapshot topics are exempt, like `checkpoints`. Only nodes and admins of all topics can append to them.
- **Test:** `CompactionScenarioTest.compactsDespiteAQuotaForAllClientIds`.
- **Cost:** No quota limits a compaction's writes.
