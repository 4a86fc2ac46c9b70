# leads-3: An adoption skipped a node that had returned since it was declared lost

- **Found by:** a model tester.
- **Symptom:** The only intact member was down at the adoption, which assigned its offsets again.
- **Cause:** The adoption trusted the declaration in the stale table.
- **Fix:** `RestoreRecord` lists the nodes that were declared lost during the present halt, and an adoption skips only those. A
  halt that ends by itself is covered by the fix of K5, because a returning node joins like a new one.
- **Test:** `RestoreTest.waitsForNodeThatHasReturnedSinceItWasDeclaredLost` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** A lost node that was never removed must be declared lost again before an adoption.
