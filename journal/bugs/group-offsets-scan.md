# group-offsets-scan: lag tools removed healthy nodes

- **Found by:** A model developer, on real processes.
- **Symptom:** Among 2,000 groups, 400 fetches of all offsets of a group took 36.5 s, and 10 members were removed. 100 listings of groups removed 6, and 200 descriptions of unknown groups 8.
- **Cause:** Each of these requests scanned all of `checkpoints`.
- **Fix:** `RegisterCache` keeps the names and group summaries of one scan for 30 s. Each request first reads what was appended since, and compares its position with each log. Offsets are read from their registers. If the names exceed the memory limit, a fetch looks for a register in every log.
- **Test:** `CheckpointListingIT.listsCurrentGroupsAndOffsetsWithoutAScanForEachRequest`, seen to fail without the fix. `CheckpointStoreTest` covers the cache after a trim, in another history and at its limit, and `CheckpointListingIT.listsOffsetsIfTheGroupsExceedTheCacheLimit` a fetch above it.
- **Rerun:** The three loads take 5.6, 2.5 and 1.2 s, and no member is removed, in one run.
- **Cost:** The cache holds up to an eighth of the heap for 30 s. For that time, a listing can show the last state of a membership that was given up. A fetch sends three queries for each offset.
