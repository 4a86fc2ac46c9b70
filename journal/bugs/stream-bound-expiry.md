# The bound on a declared epoch ended by time alone

- **Id:** stream-bound-expiry
- **Found by:** The journal of the project.
- **Symptom:** After 4 s, a head without a current table held an append of an epoch that it did not know. No reordering was shown: such a head admits nothing without a majority, and redirects held appends when it skips an epoch.
- **Cause:** The argument took contact with a majority for a current table, but a confirmed reply can have an update that does not apply.
- **Fix:** The bound ends only when the table has been confirmed by a poll that was sent 3 s after the declaration.
- **Test:** `AbandonedAppendScenarioTest.refusesAnUnknownEpochUntilTheHeadsTableIsConfirmed`.
- **Cost:** None.
