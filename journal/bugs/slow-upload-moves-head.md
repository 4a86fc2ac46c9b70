# A direct client's slow upload moved the head for ever
- **Id:** tclients-5
- **Found by:** A model tester. Release 1.2.0 has it too.
- **Symptom:** 5 of 6 devices that sent 1 MB over 1 Mbit/s got no acknowledgement in 80 s, with 9 to 12 changes of the head each.
- **Cause:** The client reported its upload as a wait at an idle head, and each change restarted the upload.
- **Fix:** After two changes of the head without an acknowledgement, the wait of an entry of 8 KiB or more is reported as queued for 8 s. Each further change doubles that, up to its transfer at 16 kbit/s.
- **Failed first (tfixclients-1):** Allowing every resend its transfer at 16 kbit/s. A second tester's writer, which reached only the third member, then waited 26 to over 70 s instead of 11 s.
- **Test:** Three tests of upload reports in `CongestionTest`. One was seen to fail without a fix, and two with the first one. In one run of each tester's script, the slow devices waited at most 18 to 39.7 s (its limit is 40 s; the first fix had 14 to 21 s), and the cut-off writers 1 to 28 s in two runs (11 s before any fix).
- **Cost:** An upload can still move an idle head two or three times. A writer of large entries leaves a third unreachable head at least 8 s later.
- **Open:** slow-upload-restarts. The tester measured 2.5 to 4 times the transfer behind gateways. A ping waits behind the upload, so the client cannot tell its first attempt from a frozen server; that needs a server that reports a partial frame. Not tried. `GatewayFailoverScenarioTest.restartsNoSlowUpload` is the expected failure.
