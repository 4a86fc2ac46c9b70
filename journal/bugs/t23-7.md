# t23-7: listing the offsets of many groups removed healthy nodes

- **Found by:** A model tester, on real processes.
- **Symptom:** With 2,000 groups, the coordinator was removed as silent, and over 90% of the calls failed.
- **Cause:** Each request scanned `checkpoints`.
- **Fix and test:** See [group-offsets-scan](group-offsets-scan.md).
