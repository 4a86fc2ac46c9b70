# A chain stayed in two sites for a minute after a fence (`avoided-node-delays-site-spread`)

- **Found by:** the simulator, [seed 132010521](seeds-after-the-speed-work.md).
- **Symptom:** The only node of a site caused a fence, and was a fit standby 2 s later. It joined only after 60 s.
- **Cause:** No replica moved to an avoided node, even for a missing site.
- **Fix:** It may, once that node holds the whole log, has been a learner for 10 s, and is neither suspected nor on probation (`ChainView.avoidsMoveTo`).
- **Test:** `ReturningHolderTest.returnsToSiteWhoseOnlyNodeCausedFenceOnceThatIsFitAsStandby`; it failed before. The seed no longer replays that run.
- **Open:** The same if another node is the standby: [seed 133007159](seeds-after-the-third-stage.md).
- **Cost:** A node whose fault recurs can delay its chain again after 10 s instead of 60 s.
