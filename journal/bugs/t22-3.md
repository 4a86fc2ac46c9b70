# t22-3: A rolling restart waited at a draining node

- **Found by:** a model tester.
- **Symptom:** Its chains stayed short beside a free spare, and its `/ready` failed until the maintenance ended.
- **Cause:** The maintenance reserved its positions, and a draining node does not rejoin.
- **Fix:** A draining node reserves no position.
- **Test:** `MaintenanceTest.replacesDrainingNodeThatRestartsInMaintenance` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** None.
- **Second fix:** Without a spare, the chains stayed short (t26-3). A draining node in maintenance now rejoins a short chain. The same
  test failed without that.
