# t25-1: a reopened disk queue counted acknowledged events as pending

- **Found by:** A model tester, on real processes.
- **Symptom:** After a restart without a network, a queue of 2 MiB refused new events with `DISK_FULL`. If their topic was deleted, `waitUntilSent` never succeeded.
- **Cause:** The marks of t21-3 were read only by a log's sender, which exists once its topic is resolved.
- **Fix:** The first scan of the journal finishes a marked event, without a sender.
- **Test:** `DiskQueueTest.finishesMarkedEventsWithoutResolvingTheirTopic`. Seen to fail without the fix.
- **Rerun:** Both scripts pass.
- **Cost:** None.
