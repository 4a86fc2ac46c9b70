# client-12: the disk queue retries `INVALID_ARGUMENT` for ever

- **Found by:** A model tester, on real processes.
- **Symptom:** The event got no result.
- **Cause:** The code was missing from the final refusals.
- **Fix:** It makes the event undeliverable.
- **Test:** `DiskQueueTest.givesUpAnInvalidEvent`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
