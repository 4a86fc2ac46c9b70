# client-14: an append passes a failed one after its topic is created again

- **Found by:** A model tester, on real processes.
- **Symptom:** Request 3 was acknowledged while request 2 ended with `UNKNOWN_TOPIC`.
- **Cause:** The streams of the former logs failed only in the next sweep.
- **Fix:** `Producer` fails them before it creates a stream.
- **Test:** `TopicGenerationTest.failsAppendsOfAFormerLogBeforeOneReachesItsSuccessor`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
