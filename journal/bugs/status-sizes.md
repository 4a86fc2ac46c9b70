# status-sizes: status understated a queued copy and an unavailable log

- **Found by:** A model tester, on real processes. They are finds 2 and 4 of status-page.
- **Symptom:** "2.9 kB left" for a copy of 17 MB, and "0 B" for a log whose members were down.
- **Cause:** An empty replica assumed 17 bytes an entry, and only running nodes report a size.
- **Fix:** Until a copy has received bytes, the controller uses the size of the log. `cluster status` prints "unknown".
- **Test:** `FailoverTest.reportsTheSizeOfTheLogForACopyThatHasNotStarted` and `StatusTextTest.printsNoSizeForALogWithoutRunningMembers`. Both were seen to fail without the fix.
- **Rerun:** The finds had no scripts.
- **Cost:** None known.
