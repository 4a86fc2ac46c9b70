# limits-3: a cold start with thousands of logs deposed one leader after another

- **Found by:** a model tester, on real processes with 8,193 logs.
- **Symptom:** No append in 125 s, and 42 elections.
- **Cause:** Each decision examined every unsettled log, and the watchdog's probe waited behind that work.
- **Fix:** A decision examines at most 512 logs, and the next continues after them. Any handled poll or command counts as progress.
- **Test:** `CoreDriverTest.countsACommandAsProgressWhileTheProbeIsStillQueued`. The bound has no test of its own. In one run of the tester's script with both changes, appends resumed after 22 s, with one election and no stall.
- **Cost:** While thousands of logs are unsettled, a changed one can wait for its turn.
