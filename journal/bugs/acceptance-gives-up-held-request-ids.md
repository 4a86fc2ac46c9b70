# `accept-data-loss` gave up request ids that a running holder had (known-9 of 1.2.0, `lost-range-ids`)

- **Found by:** a model tester.
- **Symptom:** A holder polled the controllers and had the ids of a lost range, but the reference could not reach it. After the acceptance, a retry was stored a second time.
- **Cause:** The reference waited about a second for each holder, and the controllers did not look at the holders' ids.
- **Fix:** `RequestIdHolders`. The command refuses while the reference cannot lead and a live holder reports highest ids of the range. It names the holder: the operator repairs the link or stops that node.
  After a lost end the survivor is not yet the reference and cannot import, so that acceptance leaves the ranges to a second one.
- **Test:** `DataLossScenarioTest.copiesRequestIdsOfLostRangeFromHolderBeforeGivingThemUp` now cuts the link for 5 s instead of 0.3 s, and requires the refusal.
- **Cost:** A second command in that case. A rebuilt reference imports no ids before its ranges are given up, so it keeps the timeout.
