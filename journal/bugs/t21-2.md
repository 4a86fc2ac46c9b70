# t21-2: a disk queue stored a resent event twice

- **Found by:** A model tester, on real processes.
- **Symptom:** After a clean restart, a resent, acknowledged and trimmed event was listed as undeliverable again. Its next resend was a duplicate.
- **Cause:** An event of another log held the only record of progress. A resend counted as never sent, so its trimmed id was replaced.
- **Fix and cost:** Those of [t21-3](t21-3.md).
- **Test:** `DiskQueueTest.keepsTheRequestIdOfAResendThatTheLogHasTrimmed`. Seen to fail without the fix.
- **Rerun:** The script passes.
