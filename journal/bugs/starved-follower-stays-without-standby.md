# A starved follower without a standby delayed appends for 0.4 s more

- **Found by:** a model's review of weakened tests. Commit 5fd6780f had relaxed `StarvedNodeTest`.
- **Cause:** That commit required a lasting wait before a chain shrinks, because of needless changes while most hosts stole. It applied that to a single starved node too.
- **Fix:** If few hosts steal, the first late report suffices again, as it does for a swap.
- **Test:** `readmitsStarvedFollowerIfThereIsNoOtherNode` has its original limit of 300 ms, and `replacesFailedMemberWithASpareIfItsStarvedStandbyDelaysAppends` its original result. Both failed before. The test of the lasting wait now runs among stealing hosts.
- **Still different from the originals:** The starved node is also saturated, and the standby must delay appends to be replaced. The originals gave a steal figure without any utilization, which no node reports.
  Acting on steal alone [removed healthy members](../starved-member-wait.md) on separate machines, and `keepsStarvedMemberWithHeadroomWhileAppendsWaitForAnotherCause` forbids it.
- **Cost:** Such a chain is short for up to 5 s after a wait of 100 ms.
