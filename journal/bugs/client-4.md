# client-4: a disk queue that has filled its file system never sends again

- **Found by:** A model tester, on real processes.
- **Symptom:** 0 of 7,817 confirmed events reached the log.
- **Cause:** Sending writes damaged bytes, topic bindings and compacted segments before it deletes anything, and any exception
  ended its thread.
- **Fix:** `SpaceReserve` is allocated before an event is accepted, and released for a write that fails. Each step of the
  dispatcher is repeatable, and a failed one stops no other. This also drains a full directory of c7801336. For one that
  never resolved its topic, or one of 1.0.0, see [t22-6](upgrade-on-full-disk.md).
- **Test:** `DiskQueueTest.deletesSentSegmentsWhileAWriteFailsAndRetriesThatWrite` and
  `releasesItsReservedSpaceForAWriteThatFails`. Seen to fail without the fix.
- **Rerun:** 6,777 of 6,777 confirmed events arrive from a full tmpfs of 8 MiB.
- **Cost:** Up to 1,088 KiB of disk for each queue.

## Undeliverable events beyond the reserve

- **Symptom:** An event that did not fit into `undeliverable/` held up its log.
- **Fix:** It stays in its segment with a `ResultMark` (see t21-3), and `RefusedEvents` saves it later. Compaction deletes a segment even if it cannot first record that.
- **Test:** `DiskQueueTest.sendsLaterEventsWhileAnUndeliverableOneCannotBeWritten`, seen to fail without the fix, and `keepsUnsavedRefusalThroughCompaction`.
- **Rerun:** With four oversized events of 1.5 MB first, on a full tmpfs of 16 MiB, 8,941 of 8,941 later events arrive instead of none, and all four are listed.
- **Limit:** See [queue-copy-on-write](queue-copy-on-write.md).
