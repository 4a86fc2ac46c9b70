# t5-2: a batch was stored out of order after its topic was created again

- **Found by:** A model tester, on real processes. It broke the fixes of user-8 and client-14.
- **Symptom:** Two lines of one key were swapped, with status 200.
- **Cause:** A failure ended later appends of the same log index, but the new topic maps the key to another index.
- **Fix:** `UNKNOWN_TOPIC` ends all appends of that client and topic that were submitted before it was seen.
- **Test:** `TopicGenerationTest.failsAppendOfAKeyWhoseIndexDiffersInTheNewTopic`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** Appends to other logs of that topic fail once with it.
