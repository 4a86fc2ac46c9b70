# starved-nodes (open): roles move between nodes that their hosts starve

- **Found by:** The [third run of the next size](../next-size.md), in which 214 of 256 machines lost over a core.
- **Symptom:** Twice, 7 to 20 logs waited 6 to 9 s without an injected fault. There were 1,778 epochs in 110 s.
- **Trace:** Logs 42 and 332 began to wait at 53.5 s. Their head, which lost 63% of its time, handed over at 55.9 s and stayed as the tail. The middle then lost over three cores, and was removed at 62.3 s. I did not trace the other logs.
- **Cause:** In part the [rule](../failure-policy.md) that steal moves a role only after 3 s of backlog while most hosts steal. The earlier, quicker rule shortened healthy chains and started copies. The two were never compared on the same machines.
- **Test:** None yet. `StarvedNodeTest` covers the rules in the controllers' model, but not this wait.
