# t10-5: a controller was never refilled from a snapshot over a slow link

- **Found by:** A model tester, on real processes. It broke the fix of t6-2.
- **Symptom:** At 3 Mbit/s, an empty controller had no entry after 150 s and 50 connections.
- **Cause:** A status query behind the snapshot missed its deadline, and the new channel started the snapshot again.
- **Fix:** A missed deadline replaces no channel for 24 s after the start of a snapshot. Only a reply renews that, so a half-open connection is still replaced.
- **Test:** `LivenessTest.refillsFollowerFromSnapshotThatDelaysStatusQueries`. Seen to fail without the fix.
- **Rerun:** The script passed in one run, with 2 connections.
- **Cost:** A connection that becomes half-open during a snapshot is replaced up to 24 s later.
