# describe-group-scan: describing many groups removed healthy nodes

- **Found by:** A model tester, as a lead. A model developer traced it on real processes.
- **Symptom:** librdkafka described 2,000 idle groups. About 1,900 failed with `NOT_COORDINATOR`, and coordinators were removed as `SILENT`.
- **Cause:** It sends one request for each group, in turn, so each scanned the whole checkpoint topic. A full collection of 170 ms coincided with a removal.
- **Fix:** A description reads the group's register. Without one, and beyond four lookups at a time, it uses the cache of group-offsets-scan.
- **Test:** `CheckpointListingIT.describesGroupsWithoutAScanForEachRequest`. Seen to fail without the fix.
- **Rerun:** All 2,000 succeed in 7.1 s, and no member is removed.
- **Cost:** None known.
