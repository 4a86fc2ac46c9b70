# Behind gateways, a repeated `UNKNOWN` append was stored twice

- **Id:** clients-10
- **Found by:** A model tester of 1.2.0.
- **Symptom:** The application repeated a timed-out append with its reported automatic id through another client. The first client then stored it again, under an id that nobody had seen.
- **Cause:** The abandoned append stayed in its stream. The repeat has no producer id, so the resend got `REQUEST_ID_REUSED`, which the stream took for a collision with another process.
- **Fix:** An append whose id was reported never collides. It leaves the stream at that refusal, and so do its abandoned successors: a gateway and a head refuse everything that is linked to a refused attempt. Only `REQUEST_EXPIRED` for an automatic id keeps them, because a held attempt has then stored that entry; see [the rest](successor-of-trimmed-unknown-append.md).
- **Test:** `AbandonedAppendTest.takesTheRepeatOfAnotherClientForNoCollision` and `completesTheSuccessorOfAnEntryThatWasStoredAndTrimmed`.
- **Rerun:** `unknown_append_is_stored_under_second_id.py` holds.
- **Cost:** None.
