# t13-1: A halt counted as running time for retention by age

- **Found by:** a model tester.
- **Symptom:** After a power loss one node started 25 s late. No entry was readable meanwhile, and an age limit of 24 s then trimmed all.
- **Cause:** The commands of a halted leader recorded the time, so no gap suspended the limit.
- **Fix:** A halted leader records no time.
- **Test:** `RestoreTest.suspendsAgeLimitAfterLongHalt` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** A long halt needs `topic set-retention` afterwards, like a long stop.
