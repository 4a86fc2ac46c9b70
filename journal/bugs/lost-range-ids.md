# lost-range-ids

- Found by: the simulator, in one of its fixed seeds.
- Symptom: After `accept-data-loss`, the retry of a lost entry was stored again, although a running holder had its request id.
- Cause: The reference of a fenced epoch had just restarted without those ids, and gave them up before it had asked that holder.
- Fix: `GapWriter` first asks every holder for the ids, for about 1 s each.
- Test: DataLossScenarioTest.copiesRequestIdsOfLostRangeFromHolderBeforeGivingThemUp.
- Script: None. It was not reproduced on real processes.
- Cost: If no holder has the ids, the acceptance takes that much longer. A holder that does not answer in that time is not waited for.
