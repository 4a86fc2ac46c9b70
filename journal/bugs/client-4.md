# client-4: a disk queue that has filled its file system never sends again

- **Found by:** A model tester, on real processes.
- **Symptom:** 0 of 7,817 confirmed events reached the log.
- **Cause:** Sending writes damaged bytes, topic bindings and compacted segments before it deletes anything, and any exception
  ended its thread.
- **Fix:** `SpaceReserve` is allocated before an event is accepted, and released for a write that fails. Each step of the
  dispatcher is repeatable, and a failed one stops no other. This also drains a full directory of an earlier release, unless that
  never resolved its topic: it needs one free block.
- **Test:** `DiskQueueTest.deletesSentSegmentsWhileAWriteFailsAndRetriesThatWrite` and
  `releasesItsReservedSpaceForAWriteThatFails`. Seen to fail without the fix.
- **Rerun:** 6,777 of 6,777 confirmed events arrive from a full tmpfs of 8 MiB.
- **Cost:** Up to 1,088 KiB of disk for each queue. Undeliverable events that exceed the reserve hold up their log until there is
  space; `sendsLaterEventsWhileAnUndeliverableOneCannotBeWritten` is the expected failure.
- **Failed attempt at that:** Leaving the refused event in the journal and sending the later ones passes that test. But nothing on disk
  then says that the event was given up. After a restart, with the refusal lifted, the queue appended it after its successor, which breaks P7.
  A durable mark needs space for each event, and so a new journal format, which was not attempted. The wait loses nothing.
