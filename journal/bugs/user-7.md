# user-7: `append` of a large file never completes on a slow link

- **Found by:** A model tester, on real processes.
- **Symptom:** Each repeat of 25 MB at 8 Mbit/s timed out near line 14,000.
- **Cause:** 32 MiB were submitted at once, and timeouts count from the submission. Output was written on the event loop.
- **Fix:** `AppendWindow` keeps the latency near an eighth of the timeout. Another thread prints.
- **Test:** `AppendWindowTest`.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** The window starts at 16 KiB and doubles in each round trip.
