# operator-11: A removed node's directory joined again (also regression-4)

- **Found by:** a model tester.
- **Symptom:** It joined through an adoption, or after its node id had returned with an empty directory.
- **Cause:** A registration overwrote the record of the removal.
- **Fix:** A node's record and the catalog keep its removed storage ids, and an adoption ignores their polls.
- **Test:** `RestoreTest.adoptsNoRemovedDirectory` failed without the fix.
- **Rerun:** Its scripts passed in one run each.
- **Cost:** A new field in the catalog.
