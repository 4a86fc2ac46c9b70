# `follow` streams behind a busy link ended every 4 s
- **Id:** tclients-4
- **Found by:** A model tester, as a regression from [an earlier fix](follow-stalls-at-isolated-server.md).
- **Symptom:** With 32 replays through a gateway's link of 20 Mbit/s, up to 23 readers had no entry after 45 s.
- **Cause:** Each stream counted its own silence, although its batches waited behind those of others. Its reconnect joined the end of that queue.
- **Fix:** Large responses from the subscription's server count as progress (`Subscription.isBehindDownloads`). Pongs and refusals do not, because an isolated node still sends them.
- **Test:** `SlowDownloadTest.isBehindDownloadsOnlyWhileItsServerSendsThem` covers the new method. Only the tester's script covers its use in `FollowStream`: every reader was served.
- **Cost:** An isolated server can end a stream 1 s later.
- **Limit:** In that run, 8 requests still passed the Python reader's 8 s once in the first 15 s, and succeeded at a retry. That was not traced.
