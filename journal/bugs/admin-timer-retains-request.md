# Refused admin requests exhausted a gateway's heap

- **Id:** guards-4
- **Found by:** A model tester of 1.2.0.
- **Symptom:** 7,000 refused requests of one append-only device ended a gateway with 256 MiB of heap.
- **Cause:** A timer of 70 s retained each finished request, and only pending ones had a limit.
- **Fix:** Each forwarding has one timer, which is cancelled with its connection.
- **Test:** `AdminForwarderTest.releasesAFinishedRequest`.
- **Rerun:** `refused_admin_requests_stop_gateway.py` holds, after 48,505 refusals.
- **Cost:** None. Each such request still costs a node a TLS handshake.
