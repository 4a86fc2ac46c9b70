# secure-9: Connections without a certificate exhausted the ports for members

- **Found by:** a model tester.
- **Symptom:** A controller exited with `Too many open files`, and a node ran out of direct memory.
- **Cause:** Nothing counted the unfinished TLS handshakes.
- **Fix:** `HandshakeLimiter` closes the oldest one beyond 1/64 of the descriptor limit, at the peer, poll and Raft ports.
- **Test:** `TlsTest.closesTheOldestConnectionWithoutACertificate` and
  `SecuredControllerTest.closesTheOldestRaftConnectionWithoutACertificate`.
- **Rerun:** Both scripts showed the bug before the fix, and passed in one run after it.
- **Cost:** With TLS, the Raft server runs on one NIO thread of its own. Its speed was not measured. Without TLS there is no
  handshake and no limit.
