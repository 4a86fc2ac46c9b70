# damaged-gap (open), and three other failures among 20,000 new seeds

Seeds 27,010,900 to 27,030,899 ran on the commit "Keep a plain entry of checkpoints at its offset again". Four failed. None lost, repeated or reordered an entry.

| Seed | Failure | Reading of its trace |
| --- | --- | --- |
| 27023907 | A log stays `COPYING` | **damaged-gap.** The sole member of a re-created topic has the gap below its first offset as a missing range, and no holder has that batch. The table alone determines the gap, so the member could write it again. Untried; the seed is the only test. |
| 27014374 | A log waits for an operator for ever | The simulated operator accepted no lost entry where a range was destroyed, and the refusal was right. Fixed in the operator; fixed seed 1446 had the same wait. |
| 27026300 | Appends wait after a site's loss | `min_sites` was still unset, and both members were in that site. Not established: whether the default came late, or the check began early. |
| 27022384 | A new subscription ends after a lookup of 10 s | The check allows a reader no timeout. Not established: why no node answered the lookup. |
