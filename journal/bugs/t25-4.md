# t25-4: a repeated resend of an expired event stored it twice

- **Found by:** A model tester, on real processes.
- **Symptom:** `resendEvent` was repeated after the first resend had been trimmed. The event was stored under a third id.
- **Cause:** The alternate id counted as never sent, so the queue replaced it after `REQUEST_EXPIRED`.
- **Fix:** Every resend counts as possibly sent.
- **Test:** `DiskQueueTest.keepsTheAlternateIdOfAResendThatTheLogHasTrimmed`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** If the log cannot decide the alternate id either, the event is listed again and needs another resend.
