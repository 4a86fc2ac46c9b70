# `follow` streams behind a busy link ended every 4 s
- **Id:** tclients-4
- **Found by:** A model tester, as a regression from [an earlier fix](follow-stalls-at-isolated-server.md).
- **Symptom:** With 32 replays through a gateway's link of 20 Mbit/s, up to 23 readers had no entry after 45 s.
- **Cause:** Each stream counted its own silence, although its batches waited behind those of others. Its reconnect joined the end of that queue.
- **Fix:** Large responses from a member of the log, or from any server while the start is looked up, count as progress (`Subscription.isBehindDownloads`). Pongs and refusals do not, because an isolated node still sends them.
- **Test:** Two tests in `SlowDownloadTest` cover the new method. Only the tester's script covers its use in `FollowStream`.
- **Cost:** An isolated server can end a stream 1 s later.

## The first fix was not enough
- **Id:** tfixclients-4
- **Symptom:** It had passed one run, with 8 timeouts that were not traced. In a second tester's three runs, 2 to 5 readers got no entry.
- **Tried:** Counting every member's connection, also during the lookup of the start. No stream ended for silence then, but that lookup timed out: 9 and 19 failures.
- **Cause, inferred from those runs and not traced:** New in 1.3.0, a waiting subscription leaves a member that is silent for about 0.55 s, which lost packets cause. Those moves filled the head's connection too, so that queries found no free one.
- **Fix:** A direct subscription skips that check for 1 s after a download from its member. Three of three runs then had no failure, as with 1.2.0.
- **Test:** `staysAtASilentMemberForASecondAfterItsDownload`, seen to fail without the fix.
- **Cost:** If only its own path to a member fails, a direct reader of large batches leaves by its timeout, as in 1.2.0, or after 1 s.
