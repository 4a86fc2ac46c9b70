# old-bootstrap-node: one node of an earlier release fails a new client

- **Found by:** A model tester, as a lead; repeated with a node of c7801336 in the bootstrap list.
- **Symptom:** 3 of 8 `read` commands failed with the final `UNSUPPORTED_VERSION`.
- **Cause:** A query asked other nodes only after `UNAUTHENTICATED`.
- **Fix:** It does so after this code too, up to three nodes.
- **Test:** `RejectedCredentialTest.asksAnotherBootstrapNodeAfterOneOfAnEarlierRelease`. Seen to fail without the fix.
- **Rerun:** 0 of 8 failed.
- **Cost:** The final error takes up to two more handshakes.
