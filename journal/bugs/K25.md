# K25: a seeded fault run failed on two cores

- **Found by:** A model's run of `BenchmarkIT.keepsEveryPromiseUnderSeededFaults`.
- **Symptom:** `target head:random of the fault with at_s 29.525 did not resolve within 10 s`, without a violation. It repeated with seed 2 on one loaded core.
- **Cause:** The benchmark's, not the cluster's. Seed 2 wipes a controller and then kills a chain, so four JVMs start at once beside the load. In a traced run on two cores, the
  last node listened 13 s after the kill, and the chain resumed within a second of that. The next fault's 10 s ran during those starts.
- **Fix:** The 10 s start once the processes that earlier faults restart accept connections, or after 60 s.
- **Test:** `BenchmarkIT.firesFaultWhoseTargetReturnsLateFromAnEarlierFault`. Seen to fail without the fix.
- **Rerun:** Seed 2 passed on one loaded core, in one run of a first version, which waited for readiness.
- **Cost:** A slow start fails a run only after 70 s. The report still shows the wait.
