# leads-15: `resendEvent` appends a damaged payload

- **Found by:** A model tester, on real processes.
- **Symptom:** A flipped bit in `undeliverable/` reached the log.
- **Cause:** Those files had no checksum.
- **Fix:** A property holds the checksum of the whole event. The listing logs and omits a damaged or incomplete event, and no
  longer fails for the others. Files of earlier releases have no checksum and are accepted.
- **Test:** `DiskQueueTest.listsOnlyIntactUndeliverableEvents`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
