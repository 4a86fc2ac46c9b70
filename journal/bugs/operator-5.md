# operator-5: A node that an adoption gave up outranked the adopted history

- **Found by:** a model tester.
- **Symptom:** After a long outage and an adoption, a lost node returned with a higher epoch. It halted the controllers, and a
  second adoption dropped acknowledged entries.
- **Cause:** An adoption skipped 1,000,000 epochs, but a cold start skips one for each millisecond of the outage.
- **Fix:** The catalog stores the highest skipped epoch, and an adoption starts above it. It also records its first epoch for each
  node that it gives up. Such a node is rejected if it returns with that epoch or a higher one.
- **Test:** `RestoreTest.keepsAdoptedHistoryWhenLostNodeReturnsWithHigherEpoch` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** New fields in the catalog. A rejected node needs an empty directory.
