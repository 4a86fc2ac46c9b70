# A batch got a false final 404 or 400 after a topic's re-creation

Found by a model tester.

- **Cause:** a batch was repeated only if no line was stored, and an atomic batch was refused from the cached layout (leads-17).
- **Fix:** repeat after any `UNKNOWN_TOPIC` and merge the results; fetch the layout again before a refusal.
- **Test:** `TopicRetriesTest`. Both scripts pass. The atomic case has only its script.
- **Cost:** None known. Speed was not measured.
