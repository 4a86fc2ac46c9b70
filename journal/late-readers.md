# Late readers behind one slow peer

**Problem.** In the [run to 750,000 appends/s](where-time-goes.md), two readers of one log got half of its append rate for 20 s, and fell 20 s behind. Their machine was a third idle.
Their member sent 90 MB/s then, and 248 MB/s when they caught up. Its successor's host stole a core.

A reader that has left the cache gets a share that halves, down to 4 MB/s, while any link to a peer is backlogged. That protects a node's uplink. It gains nothing if the peer is the bottleneck.
I inferred that cause from the rates; the run has no metric of the share.

| Option | Result in the simulator, with 8 MB/s of appends |
| --- | --- |
| Before | With a removed member behind a link of 50 KB/s, a reader had 38 of 122 entries, and fell further behind. Such a link makes progress, so no timeout closes it. |
| A member refuses a reader whose lag grows while it is throttled, which moves it | 32 to 34 of 122: the head's link to that node was backlogged too. Behind a slow member that stays, the controllers reordered the chain, and readers caught up without the rule. Not kept. |
| Guarantee a late reader the append rate | Not built. Many readers would then starve a chain on a narrow uplink. |
| **Only links to current members count** | All 122. Copies, which yield to the same signal, no longer wait for such a link either. |

I first suspected the link to a paused member. Its kernel accepts the few megabytes until the removal, and a replay kept 550 to 1,030 MB/s through a pause of 14 s.

**Open.** A member whose link is backlogged in bursts, too briefly for a new epoch, still slows the late readers of its predecessor. The run may have been that case; I could not reproduce it.
