# A topic quota refused light senders once 16,384 were in its debt (guards-13 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** Every further client id got `QUOTA_EXCEEDED`, far below the documented bound of the total debt.
- **Cause:** `SharedRateLimit` bounded its memory by refusing new debtors.
- **Fix:** At that count the smallest debt passes to one pooled debtor. The total stays, and its bound decides about a refusal.
- **Test:** `SharedRateLimitTest.refusesNoLightSenderOfALargeFleetUntilTheTotalIsExceeded`. Seen to fail without the fix.
- **Rerun:** The script holds with 20,000 senders.
- **Cost:** A sender whose debt is pooled gains that debt, which is the smallest of 16,384. The pool is repaid as one share.
