# t25-2: a full disk queue kept acknowledged segments (partly open)

- **Found by:** A model tester, on real processes.
- **Symptom:** An oversized event did not fit into `undeliverable/`. Two acknowledged segments after it stayed, and the queue accepted nothing more.
- **Cause:** That event held the progress, and compaction starts only above 2 MiB of finished events.
- **Fix:** A segment without unfinished events is deleted at once, and before any rewrite, because that needs no space.
- **Test:** `DiskQueueTest.deletesFinishedSegmentAfterAnUnsavedRefusal`. Seen to fail without the fix.
- **Rerun:** The script passes. Its variant with an event of 3 MB in every segment still fails.
- **Cost:** None.
- **Open:** If every segment has an undeliverable event that exceeds the free space and the reserve, it can be neither saved nor compacted, since both copy it. All other events are sent. Listing events from their segments would end that, and was not tried. `listsARefusedEventThatCannotBeCopied` is the expected failure.
