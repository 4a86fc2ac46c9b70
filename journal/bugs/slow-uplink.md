# slow-uplink (open): healthy members are removed behind a member with a saturated uplink

- **Found by:** a model developer, on further seeds of `SlowLinkScenarioTest`. It was not run on real processes.
- **Symptom:** Four nodes send at 4 MB/s, the load is 2 MB/s, and one middle's uplink falls to 1 MB/s. Of 20 distinct simulated runs, 15 ended
  with full throughput, with that node as tail or outside the chain. In the other 5, members were still being removed 40 s later, and
  as few as 16 of 100 appends committed in 5 s. No promise of safety was broken.
- **Cause:** Probes wait behind batches in both directions of the link, so both ends report each other with the same delay. Probes on the
  sender's other connections can stay prompt. The controller breaks that tie against the later member, which is the healthy receiver.
  The slow member then also feeds it as a learner, and the resends and copies saturate the other links, as in [t10-2](t10-2.md).
- **Failed attempt:** Ties went against the member that more peers had on probation. Seeds with at most 70 of 100 commits in the second
  5 s fell only from 5 to 3 of 12, so it was undone. To blame the sender always would move the fault to members with a slow downlink.
- **Test:** `SlowLinkScenarioTest.recoversThroughputAfterUplinkOfMiddleBecomesSlow` is expected to fail.
- **Related:** `removesTwoSlowMembersWhoseLinksShareNoNode` fails on 4 of 25 seeds, because a slow member is not removed in its first 5 s.
  In each of those, at least 92 of 100 appends committed in a period of 5 s that began within 20 s.
