# Behind an append-only gateway, a producer stored nothing after one expired record (guards-2, user-1 and guards-10 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** All later records timed out, as did records for a topic outside the gateway's certificate. Nothing was logged.
- **Cause:** `RenumberingGuard` reads the producer's last batches with the gateway's rights, and `PERMISSION_DENIED` became a retryable code.
- **Fix:** A denied read counts as an unreadable batch. A gateway that stored the last batches itself needs no read for later records (`StoredRuns`). Any other denial is `TOPIC_AUTHORIZATION_FAILED`, and is logged. A comparison at the head would be exact, but needs a new request; probing with appends cannot find the batches' boundaries.
- **Test:** `GatewayIT.limitsAGatewayToTheScopeOfItsCertificate`.
- **Cost:** After a new epoch, up to five batches fail at an append-only gateway that did not store the producer's last five, or if their timestamps are not later.
