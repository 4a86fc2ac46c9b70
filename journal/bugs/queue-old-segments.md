# t25-2: a full disk queue kept acknowledged segments (partly open)

- **Found by:** A model tester, on real processes.
- **Symptom:** An oversized event did not fit into `undeliverable/`. Two acknowledged segments after it stayed, and the queue accepted nothing more.
- **Cause:** That event held the progress, and compaction starts only above 2 MiB of finished events.
- **Fix:** A segment without unfinished events is deleted at once, and before any rewrite, because that needs no space.
- **Test:** `DiskQueueTest.deletesFinishedSegmentAfterAnUnsavedRefusal`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** None.

## An undeliverable event of 3 MB in every segment

- **Symptom:** None of the eight events was listed, their segments kept 7.7 MB of acknowledged events, and new events failed.
- **Cause:** Saving and compaction both copy the event, and it exceeded the free space and the reserve.
- **Fix:** A segment of several events never exceeds 1 MiB, so a larger event keeps only its own space. An event that cannot be copied is listed and resent from its segment, and a resend marks it before it returns. While one is unsaved, half-finished segments are rewritten. A copy excludes appends, because it fills the disk before it fails.
- **Test:** `DiskQueueTest.listsARefusedEventThatCannotBeCopied`, `FullDiskTest.resendsUncopiedEventOnce`, `deletesAcknowledgedEventsBeforeLargeUncopiedEvent` and `delaysAppendWhileCopyMayFillTheDisk`. Seen to fail without the fix.
- **Rerun:** All eight are listed, and 500 of 500 new events are accepted after each of three restarts.
- **Cost:** `enqueueEvent` waits for a copy in progress. After a restart, an uncopied event is listed only once the queue has read its segment.
- **Open:** A segment of an earlier release can still hold acknowledged events before such an event. It is listed, but their space stays. Java 17 cannot remove the start of a file, and moving the larger event over them would destroy its only copy in a crash. `freesAcknowledgedEventsInOversizedSegmentOfEarlierRelease` is the expected failure.
