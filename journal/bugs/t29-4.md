# t29-4: An adoption gave up a directory that its preview kept

- **Found by:** a model tester.
- **Symptom:** A node restarted on an empty directory after the preview. `--yes --revision` passed, and 200 acknowledged offsets were assigned again.
- **Cause:** Only changes by operators outdated a revision.
- **Fix:** A preview records the nodes' directories in the admin history. A confirmation needs those of every preview from its revision on.
- **Test:** `RestoreTest.refusesAdoptionThatGivesUpDirectoryThatItsPreviewKept` failed without the fix.
- **Rerun:** Its script passed in one run, and so did its control.
- **Cost:** One entry in `cluster history` for each distinct preview.
- **Same mistake:** A preview of `node declare-lost` for a running node's earlier directory also confirmed the loss of its current one, if the node
  had stopped since. It now uses the same record. `DataDirectoryTest.refusesLossOfCurrentDirectoryAfterPreviewOfEarlierOne` and a new script failed without that.
