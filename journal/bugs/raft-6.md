# raft-6: A leader kept a connection that was half-open before its handshake

- **Found by:** a model tester.
- **Symptom:** A follower waited for the leader without end.
- **Cause:** gRPC has no handshake timeout, and a leader ignored `UNAVAILABLE`.
- **Fix:** A channel whose calls have failed for 2 s is replaced.
- **Test:** `LivenessTest.replacesConnectionThatIsHalfOpenBeforeItsHandshake` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** A new channel about every 2 s while a peer is down.
