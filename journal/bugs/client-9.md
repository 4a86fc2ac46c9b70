# client-9: the watchdog omits the automatic request id

- **Found by:** A model tester, on real processes.
- **Symptom:** `UNKNOWN` had `requestId=-1`, so the only possible repeat was a duplicate.
- **Cause:** The reservation knew only the id of the submission.
- **Fix:** The stream publishes each id to the reservation before sending it. An abandoned append without an id can no longer get
  one, and is `REFUSED`.
- **Test:** `BlockedCallbackTest.reportsAnAssignedAutomaticIdAndWithdrawsAnAppendWithoutOne`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** A repeat that is submitted while the loop is still blocked can be refused once more.
