# t5-6: the start position of an idle follow had no fingerprint

- **Found by:** A model tester, on real processes. It broke the fixes of leads-20 and client-16.
- **Symptom:** A reconnect with that position skipped 50 entries of a re-created topic.
- **Cause:** The stream started at the plain offset of the request.
- **Fix:** It starts at the verified position of the empty page.
- **Test:** `HttpApiTest.givesAReaderWithoutEntriesAPositionWithAFingerprint`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** None known.
