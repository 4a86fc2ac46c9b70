# ids-before-archive (open): a restore lacks the ids of entries that were trimmed before archiving began

- **Found by:** a model developer, by reading.
- **Symptom:** After a restore, a retry of such an entry is appended again, unless the archive has a higher id of its client.
- **Cause:** The archiver takes ids from the entries that it uploads. Those of earlier entries are only in the nodes' client index.
- **Proof that the restore cannot refuse it:** Take two clusters that differ only in the client id of one such entry, X in one and Y in the other. Their archives are equal.
  A request of X is a retry in the first and a new client's first request in the second. Refusing it means refusing every new client, and every id above a known client's highest, for ever.
- **Fix, not built:** The first job of a history whose start offset is above the topic's first one pages through a replica's client index, as a new member does with `ClientPageReply`,
  and stores it as an `IdSummary` that ends at the start offset. The restore then gives up no ids, and such a retry gets `REQUEST_EXPIRED`, as after an expiry.
  It needs a client request for those pages under the `archive` permission, and trims must wait for that summary.
- **Test:** `LateArchiveRestoreScenarioTest.refusesARetryAboveTheHighestArchivedId` is expected to fail. `refusesARetryBelowTheHighestArchivedId` checks the part that is refused.
