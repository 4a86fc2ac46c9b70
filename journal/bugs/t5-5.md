# t5-5: a running append stored a key in the wrong log of a re-created topic

- **Found by:** A model tester, on real processes.
- **Symptom:** The line was acknowledged, and `read --key` did not find it.
- **Cause:** The command chose the log once, and then followed the topic's name.
- **Fix:** It appends to the topic whose layout it read, or fails with `UNKNOWN_TOPIC`.
- **Test:** `LineAppenderTest`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** None known.
