# After a rejected credential, an `UNKNOWN` append committed behind a later one

- **Id:** gateways-1
- **Found by:** A model tester of 1.2.0.
- **Symptom:** Request 2 waited in a paused gateway and ended as `UNKNOWN` when its credential was revoked. Request 3 was acknowledged with a new credential, `findRequest(2)` gave -1, and 2 committed afterwards.
- **Cause:** Only a timeout kept unresolved appends in the stream. A rejected connection or `PERMISSION_DENIED` removed them, although neither decides anything about an attempt that a gateway holds.
- **Fix:** Timeouts and rejections of the client take one path: the results are reported, and the unresolved appends stay. After a rejection the stream sends nothing until the next append, so a revoked device does not retry for ever.
- **Test:** `AbandonedAppendTest.precedesLaterAppendsAfterARejectionOfTheClient`, for both codes, before and after a timeout.
- **Rerun:** `unknown_append_commits_after_later_one.py` holds.
- **Cost:** Those appends stay in memory until the client appends again or is closed.
