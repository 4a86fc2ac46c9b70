# A direct client's slow upload moved the head for ever
- **Id:** tclients-5
- **Found by:** A model tester. Release 1.2.0 has it too.
- **Symptom:** 5 of 6 devices that sent 1 MB over 1 Mbit/s got no acknowledgement in 80 s, with 9 to 12 changes of the head each.
- **Cause:** The client reported its upload as a wait at an idle head, and each change restarted the upload.
- **Fix:** The wait of a resent entry of 8 KiB or more is reported as queued while a link of 16 kbit/s would explain it.
- **Test:** `CongestionTest.reportsTheWaitOfAResentUploadAsQueued`, seen to fail without the fix. In the tester's script each device stored 6 to 8 MB, with at most one change and a longest wait of 21 s.
- **Cost:** The first attempt can still move the head. If the next head accepts the connection and then becomes unreachable, the only writer of large entries moves it only once that connection has ended.
- **Open:** slow-upload-restarts. The tester measured 2.5 to 4 times the transfer behind gateways. A ping waits behind the upload, so the client cannot tell its first attempt from a frozen server; that needs a server that reports a partial frame. Not tried. `GatewayFailoverScenarioTest.restartsNoSlowUpload` is the expected failure.
