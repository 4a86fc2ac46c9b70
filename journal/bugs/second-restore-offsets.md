# second-restore-offsets: a second restore reused offsets after a gap in the first

- **Found by:** a model developer, by reading.
- **Symptom:** A restored cluster re-created a topic, accepted a loss or was adopted again. A further restore of the backup then continued below those offsets:
  by 2.6 * 10^9 after three creations of a topic, and by 10^11 after an adoption.
- **Cause:** A restore continues at an offset that rises with the time, but nothing kept a history below it. One gap of 10^9 is ahead of it for 17 minutes.
- **Wrong guess:** The first analysis found no function of the backup and the clock that is above every history. That holds only while histories are unconstrained.
- **Fix:** No reservation passes that offset (`OffsetLimit`). Every gap ends at a reservation or at the limit, so no history does; see
  [offset-reservations](../offset-reservations.md#the-offset-limit).
- **Test:** `BackupOffsetsTest.continuesAboveAnEarlierRestoreWhoseTopicsWereCreatedAgain` and `continuesAboveAnEarlierRestoreThatHadAnotherAdoption` failed without the fix.
  `OffsetReuseScenarioTest.continuesAboveTheGapOfALossSinceAnEarlierRestore` catches the mutation `reserve-beyond-offset-limit`.
- **Remaining assumption:** a right cluster time. A log that is over 5 s ahead of the limit ignores it, because a wrong clock must not stop appends.
