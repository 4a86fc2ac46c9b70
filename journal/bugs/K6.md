# K6: An adoption forgot an accepted loss

- **Found by:** a model developer, and reproduced by a model tester.
- **Symptom:** An offset was served after a read of it had failed with `OFFSET_LOST`.
- **Cause:** An adoption clears a chain's lost ranges, because lost decisions may have reused the offsets.
- **Fix:** A member also refuses each range in the catalog's losses, below its first marker of that loss's epoch. An adoption's
  epochs are above those of the losses.
- **Test:** `DataLossScenarioTest.servesNoLostEntryAfterAdoptionOfOnlyTheMemberThatHasRegainedIt` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** None.
- **Remaining assumption:** one controller or one catalog from after the decision survives.
