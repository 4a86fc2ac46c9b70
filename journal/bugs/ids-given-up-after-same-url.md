# Archived request ids were given up after the same URL was set again

- **Found by:** a model tester (tools-8 of 1.2.0).
- **Symptom:** A rebuilt chain waited for ids that intact objects had, and after `accept-data-loss` a retry was stored again.
- **Cause:** The node asked for `earlier-ids` pages below the topic's start offset, but the history continued an earlier one, which has objects there and no pages.
- **Fix:** The node asks for the ids of objects first, and for pages only below the offset at which the history says that it has none.
- **Test:** `ArchivedRequestIdScenarioTest.recoversTheIdsFromBeforeTheSameArchiveWasSetAgain`.
- **Cost:** One more request before the pages.
