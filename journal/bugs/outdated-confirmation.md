# outdated-confirmation: `--revision` confirmed a loss that its preview had not shown

- **Found by:** a model, while it looked for the mistake of [t17-2](t17-2.md) in other commands.
- **Symptom:** A used `node declare-lost --yes --revision R` applied again after the node had returned and failed again. An adoption
  gave up a node that its preview had kept.
- **Cause:** An equal request never counted as a conflict, and an adoption conflicted only with another adoption.
- **Fix:** An equal `declare-lost`, `node remove`, `accept-data-loss`, `delete-replica` or adoption is a conflict. Any change conflicts
  with an adoption. A retry with the same request id still gets the first result.
- **Test:** `AdminConditionTest.refusesUsedConfirmationAfterNodeHasReturnedAndFailedAgain` and
  `refusesAdoptionIfNodeWasDeclaredLostSinceItsPreview` failed without the fix.
- **Rerun:** A new script failed before the fix and passed after it.
- **Cost:** Running such a command twice with one `--revision` fails, and names the revision that applied it.
