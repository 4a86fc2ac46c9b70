# slow-uplink: healthy members were removed behind a member with a saturated uplink

- **Found by:** a model developer, on further seeds of `SlowLinkScenarioTest`. It was not run on real processes.
- **Symptom:** Four nodes send at 4 MB/s, the load is 2 MB/s, and one middle's uplink falls to 1 MB/s. Members were still being removed 40 s later.
  One added random draw then made `removesTwoSlowMembersWhoseLinksShareNoNode` fail on its fixed seeds.
- **Cause:** Probes wait behind batches in both directions of the link, so both ends report each other with the same delay. The controller broke that
  tie against the later member, which is the healthy receiver, and learned nothing from a wrong guess.
- **Fix:** A receiver reports the rate of its last slow transfer from each peer for 10 s. A tie goes against the member with most slow links in one
  direction, and then against the sender (`SlowLinks`). After one wrong guess, the faulty member has two such links.

Failing seeds of 25, for slow uplinks and slow downlinks:

| Variant | Two slow members not removed in 5 s | The slow middle not removed in 5 s | At most 70 of 100 commits in the next 5 s |
| --- | --- | --- | --- |
| Before | 5; 0 | 2; 0 | 10; 0 |
| Links up to 3 times the lowest rate count | 0; 0 | 3; 2 | 3; 2 |
| The same, ranked before the present suspicions | Not counted | Nearly all; 3 | Most; 3 |
| **Up to 1.5 times, ranked after them** | 0; 0 | 0; 0 | 0; 0 |
| The same on 75 other seeds | 0; 0 | 0; 0 | 0; 0 |

The factor of 3 took the links of an earlier burst for evidence. An earlier attempt blamed the member that more peers had on probation; probation has no direction, and it gained little.
Keeping a learner out while its link is slow was not tried: a healthy learner's catch-up also keeps a link busy.

**Left:** With two slow members at once, throughput was still low after 10 s in 1 of 75 seeds for uplinks, and in 5 for downlinks (4 and 2 of 25 before).
Behind one slow downlink in a chain of three, at most 70 appends commit in the first 5 s in most seeds, as before, and over 70 in the next. Both belong to [t10-2](large-entry-on-slow-links.md).

**Open as `two-slow-members`:** The second reader found no test or row for the first of them. With two downlinks of 1 MB/s in a chain of five and a load of 2 MB/s, all 30 seeds commit at most 70 of 100 appends from 5 to 10 s.
In three traced seeds, 32, about 44 and about 110 commit in successive 5 s: a healthy member is removed too, and a slow one rejoins once. Those seeds also fail on 23b59237.
No fix was tried. `recoversThroughputAfterDownlinksOfTwoMembersBecomeSlow` is the expected failure.
