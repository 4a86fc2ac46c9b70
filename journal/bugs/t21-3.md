# t21-3: a restarted disk queue sent finished events again

- **Found by:** A model tester, on real processes.
- **Symptom:** While an event of another log waited, a clean restart appended a refused event after its successor (t21-3). It listed a resent event as undeliverable again, whose next resend was a duplicate after a trim (t21-2). It gave up 20,000 acknowledged and trimmed events at 8 a second, while new ones waited (t21-1).
- **Cause:** The only record of results was one position for all logs. A resend counted as never sent, so a trimmed id was replaced. The fix of client-4 left a backoff of 100 ms running after each undeliverable event, which also sent the whole window again.
- **Fix:** A `ResultMark` overwrites the record's checksum. That of a refusal is synced before a later event is sent. Acknowledged events that the position does not cover are marked every second and at a close. A resend keeps its id when the log has trimmed it. After an undeliverable event there is no backoff, and the window restarts at one event.
- **Test:** `DiskQueueTest.neitherSendsNorSavesARefusedEventAgainAfterARestart`, `sendsNoAcknowledgedEventAgainWhileAnEarlierOneWaits`, `keepsTheRequestIdOfAResendThatTheLogHasTrimmed` and `RetryTimerTest`. Seen to fail without the fix.
- **Rerun:** The three scripts pass.
- **Cost:** One more sync for each undeliverable event. Earlier code, or a power loss that tears a mark across two sectors, keeps the marked record as `.damaged`. Results from before the upgrade have no mark.
