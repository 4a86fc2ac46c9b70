# raft-1: One controller counted as two

- **Found by:** a model tester.
- **Symptom:** After two controllers reused an IP address, one acknowledged under both ids, and two leaders assigned one offset.
- **Cause:** Nothing compared the receiver id of a request, and a channel to the wrong process was kept.
- **Fix:** `RpcFilter` refuses requests for another id. `PeerChannels` replaces a channel on which another id or group has
  answered for 2 s.
- **Test:** `RpcFilterTest.refusesRequestsForAnotherMember` and `LivenessTest.replacesConnectionOnWhichAnotherMemberAnswers`
  failed without the fix.
- **Rerun:** Its scripts passed in one run each.
- **Cost:** A comparison for each request. A peer whose address reaches another controller counts as down, and gets a new channel
  about every 2 s.
