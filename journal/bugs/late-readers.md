# late-readers: A tailing reader that had left the cache fell further behind

- **Found by:** a model developer, in runs on separate machines; reproduced later with `measure-late-readers`.
- **Symptom:** After a brief fault, delivery was 6 to 20 s late although appends were not, and the machines were partly idle.
- **Cause:** Brief backlogs on a link to a member kept readers on disk at 4 MB/s. Replays took their bandwidth, and a reader's own pause moved it to a member that no longer cached its entries.
- **Fix:** See [the design](../late-readers.md#reproduction).
- **Test:** Four cases of `LateReaderScenarioTest` and three of `DeliveryScenarioTest` failed without the fixes.
