# operator-6: A draining member left although its replacement was in maintenance

- **Found by:** a model tester.
- **Symptom:** The log stopped while only nodes with granted maintenance were down.
- **Cause:** `ChainPlanner` counted members in maintenance as replacements.
- **Fix:** A complete member stays while the chain would be below its minimum without it and those in maintenance.
- **Test:** `MaintenanceTest.keepsDrainingMemberWhileItsReplacementIsInMaintenance` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** Such a drain ends only after the maintenance.
