# unknown-last-epoch: A holder with an unknown last epoch supplied too few entries

- **Found by:** a model tester, from reading.
- **Symptom:** A restarted holder counted only up to its recorded commit offset, so `accept-data-loss` could give up entries that
  it had. Seen in a unit test.
- **Cause:** Neither replica knew the other's last epoch, and only the ends of both logs were compared.
- **Fix:** A `RangeReport` also lists the end of each epoch after the holder's commit offset.
- **Test:** `CopySourcesTest.countsCommonEpochOfHolderWhoseLastEpochTheChainNeverReceived` failed without the fix.
- **Rerun:** It has no script.
- **Cost:** A new field in a peer message.
