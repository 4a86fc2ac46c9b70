# A direct client that reconnects waits for seconds at a frozen head (open)
- **Id:** frozen-head-at-reconnect, formerly frozen-head-after-outage
- **Found by:** Model developers, by reading. Two tests in simulated time now show it.
- **Symptom:** The longest wait of 200 devices is 6.1 s if an outage has broken their connections and the head froze during it. It is 3.4 s without an outage if the successor is frozen too.
- **Cause:** The kernel of a frozen node accepts the socket. To the client that equals the queue of handshakes after a reconnection of all devices, so `RouteWatch.computeHandshakeWaitNanos` delays the next handshake by 3 to 6 s, or by 1.5 to 3 s.
- **Why it stays:** Only a handshake with another member tells the cases apart, and [such handshakes prolong a storm](../client-backoff.md). `connectsOnlyToTheHeadAfterAnOutageThatBrokeAllConnections` and `spreadsStandbyConnectionsAfterSlowReconnections` forbid them for 2 s and 1 s, so no client can pass those and leave within 1 s. A route query without a handshake would be a new protocol.
- **Test:** `ReconnectStormTest.leavesAHeadThatFrozeDuringTheOutage` has its former limit of 6.5 s again, and now a real outage, which its earlier form lacked. Its variant with 1 s and `SilentMembersTest.connectsToTheTailIfFrozenMembersAcceptItsSockets` are expected failures.
