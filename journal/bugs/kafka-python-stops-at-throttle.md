# kafka-python stopped at its first throttle (reports-10 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** Above a quota the producer sent nothing for 80 s, also after the quota's deletion.
- **Cause:** Its sender sleeps for `connection_delay`, which is infinite for a throttled connection.
- **Fix:** It gets no `throttle_time_ms`. The broker delays the next Produce request of every client, so the quota still applies.
- **Test:** `KafkaPythonIT.continuesAboveAQuota`. Seen to fail without the fix.
- **Rerun:** The script holds for all three clients.
- **Cost:** The pause of up to 20 s counts toward its `request_timeout_ms`, which is 30 s by default.
