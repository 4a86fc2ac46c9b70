# starved-nodes (partly fixed): roles move between nodes that their hosts starve

- **Found by:** The [third run of the next size](../next-size.md), in which 214 of 256 machines lost over a core.
- **Symptom:** Twice, 7 to 20 logs waited 6 to 9 s without an injected fault. There were 1,778 epochs in 110 s.
- **Trace:** Logs 42 and 332 began to wait at 53.5 s. Their head, which lost 63% of its time, handed over at 55.9 s and stayed as the tail. The middle then lost over three cores, and was removed at 62.3 s. I did not trace the other logs.
- **Cause:** In part the [rule](../failure-policy.md) that steal moves a role only after 3 s of backlog while most hosts steal. The earlier, quicker rule shortened healthy chains and started copies. The two were never compared on the same machines.
- **Fix:** [One rule on the head's measured wait](../starved-member-wait.md), which no backoff disables. The simulator shows 2.9 to 7.8 s before it, and 0.8 to 1.0 s with it. That size has not run again.
- **Test:** `StolenTimeScenarioTest` and `StarvedNodeTest`.
- **Open:** All members of a chain starved at once, and a head that other programs starve, each with an expected failure there. Also a cluster in which most nodes lose half of their time.
