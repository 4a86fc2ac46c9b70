# damaged-gap, and three other failures among 20,000 new seeds

Seeds 27,010,900 to 27,030,899 ran on the commit "Keep a plain entry of checkpoints at its offset again". Four failed. None lost, repeated or reordered an entry.

| Seed | Failure | Reading of its trace |
| --- | --- | --- |
| 27023907 | A log stays `COPYING` | **damaged-gap.** The sole member of a re-created topic had the gap below its first offset as a missing range, and no holder had that batch. The gap of a lost end was worse: its log waited, because its request ids counted as unknown. The head now stores every gap that the table names again, once no holder offers it. The two tests `OffsetReuseScenarioTest.rewritesTheGap...` failed without that. |
| 27014374 | A log waits for an operator for ever | The simulated operator accepted no lost entry where a range was destroyed, and the refusal was right. Fixed in the operator; fixed seed 1446 had the same wait. |
| 27026300 | Appends wait after a site's loss | The check was wrong. The seed starts at cluster version 3, which knows no sites, and the site failed before the finalization. In such seeds the check now needs a member of each chain outside the site. |
| 27022384 | A new subscription ends after a lookup of 10 s | A defect of the client. Its first connects waited 1.9 s for a partition to heal, and were its only samples of the round trip. `BootstrapCheck` then waited 9.6 s more for a dead address, although two nodes had answered. It now takes at most half of the remaining timeout. `ClientFailoverTest.startsAfterAnOutageAlthoughABootstrapAddressIsSilent` took 11.5 s without that. |
