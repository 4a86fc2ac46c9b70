# A reader on a narrow link moved between healthy gateways and never caught up
- **Id:** narrow-link-reader-changes-gateways
- **Found by:** A model tester, as a regression against 1.2.0.
- **Symptom:** With 440 kbit/s of entries on a link of 700 kbit/s, 9 of 9 clients got no entry for 30 to 64 s.
- **Cause:** A gateway counts as frozen after 50 ms without an answer to a ping. The client saw bytes only when a whole TLS record had arrived, which took 180 ms, and each move downloaded the data in flight again.
- **Fix:** Every read from the socket counts as a sign of life. The recent gaps between the packets of one response (`DownloadGaps`) do not count as silence either, which covers links whose packets take over 50 ms.
- **Test:** `NettyConnectionTest` and `SlowDownloadTest.staysAtAGatewayWhosePacketsArriveSlowly`, both seen to fail without the fix.
- **Cost:** For 10 s after a gap within a response, a silent server is left that much later, by at most 1 s.
