# raft-3: A full disk discarded the Raft log (also raft-8, K17)

- **Found by:** a model tester.
- **Symptom:** A failed write emptied `raft-meta`. The process continued, and its next start set the log aside.
- **Cause:** Ratis renames its temporary file after a failed write, and only logs the error. A candidate also writes without the
  lock that the sync relied on.
- **Fix:** `TermFile` reads the term back before any reply and in the monitor, and a mismatch ends the process. A hard link
  retains the last synced version for the next start.
- **Test:** `RpcFilterTest.failsControllerAfterFailedWriteOfTerm` and
  `DamagedDirectoryTest.keepsLogsAndTermsAfterFailedWriteOfTermOnEveryController` failed without the fix.
- **Rerun:** Its scripts passed in one run each.
- **Cost:** A link, a read and a rename for each term and vote. A controller with a full disk stops at its next term. Threads that
  waited for one term each synced the directory, until t6-4.
