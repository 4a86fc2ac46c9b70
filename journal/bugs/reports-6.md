# reports-6: the Kafka port has a small, silent connection limit

- **Found by:** A model tester, on real processes.
- **Symptom:** The port had a small, silent connection limit.
- **Cause:** It had a sixteenth of the client connections.
- **Fix:** It has a third, which the native port loses, with a log line and an alert.
- **Test:** `ConnectionLimitsTest`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** The native port has fewer connections on a node with a Kafka port.
