# kafka-python-expiry: kafka-python 2.3.0 stops after a batch expires in flight (open, in the client)

- **Found by:** A model tester, on real processes.
- **Symptom:** With `delivery_timeout_ms=2000`, `request_timeout_ms=1000` and pauses of 2.5 s, 9 of 9 partitions had no acknowledgement 30 s later, in 2 of 2 runs. Every send failed with `KafkaTimeoutError`.
- **Cause:** In `producer/sender.py`, `_failed_produce` passes an exception where `_fail_batch` expects its class. If the batch cannot be retried, the `TypeError` skips the line that unmutes the partition.
- **Why no server can fix it:** The client's own timers cause it while the leader is paused, and it never sends to that partition again. Only the completion of a request unmutes one.
- **Change:** The manual called every shorter timeout safe, and now states this limit. With `request_timeout_ms=1000` alone, none of 15,967 records failed.
- **Test:** `KafkaPythonIT.continuesAfterABatchExpiresInFlight`, an expected failure. The same steps pass with the default `delivery_timeout_ms`.
