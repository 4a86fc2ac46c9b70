# Tied clocks moved a healthy head every 10 s

- **Found by:** a model tester (known-13 of 1.2.0).
- **Symptom:** After a power loss on two hosts whose clocks differ by 2 s, no append was admitted, heads moved as "not reached by its clients", and healthy nodes became `SLOW`.
- **Cause:** Late clients counted against a head although no member had the cluster time.
- **Fix:** They move the head only if some member has that time. The wait itself stays: by the proof in [history-1](history-1.md), stamping with either clock can be wrong by more than the promised 1 s. Status warns, but still shows the log as `WHOLE`.
- **Test:** `ClusterTimeTest.leavesTimePendingAfterColdStartUntilOnlyTwoHostsAgree`.
- **Cost:** During such a tie, a head that its clients do not reach stays.
