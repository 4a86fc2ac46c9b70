# regression-2

- Found by: a model tester.
- Symptom: The retry of a stored entry was refused after `max-payload` was lowered.
- Cause: On a small heap the decoder refused a large append without a lookup.
- Fix: Every append within the protocol's limit reaches the head.
- Test: LargeEntryIT.acknowledgesRetryOfLargestEntryAfterMaxPayloadWasLowered.
- Script: It passes.
- Cost: A node receives an append of up to 8 MiB before it refuses it.
