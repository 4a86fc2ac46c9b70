# A test stopped a controller that still counted as refilling

- **Found by:** CI, once. Of about 1,160 repetitions under load, one failed like that and two in another form.
- **Symptom:** `DamagedDirectoryTest.waitsForOnlyIntactCopyOfCommandAcrossRestarts` found no leader, because "a majority of the controllers has lost its data". In the other form, its directory walk missed the file `refilling`.
- **Cause:** The test. A controller that joins with an empty log reports that it has caught up at most 50 ms before it deletes that marker. The test stopped one in between, and then damaged two more. The refusal was right.
- **Fix:** `TestGroup.assertNothingLost` also waits until the marker is gone, and the test stops the group before it walks a directory. No limit or assertion changed.
