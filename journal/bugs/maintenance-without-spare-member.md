# user-3: a chain of two blocked the rolling restart with the advice to retry

- **Found by:** a model tester, with MirrorMaker's default replication factor.
- **Symptom:** `node begin-maintenance` answered "Retry later" for ever.
- **Cause:** The topic's minimum equals its chain length, so no member can stop.
- **Fix:** The refusal names `topic set-chain-length`. The factor is not raised silently, because that would add half to the space that the operator has planned.
- **Test:** `MaintenanceTest.namesTheCommandIfAChainHasNoMemberToSpare`.
- **Cost:** None.
