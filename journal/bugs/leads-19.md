# leads-19: `log compare` ignores keys and headers

- **Found by:** A model tester, on real processes.
- **Symptom:** Replicas with different keys compared as identical.
- **Cause:** The comparison predates those fields.
- **Fix:** It includes the whole extension.
- **Test:** `ReplicaComparisonTest`.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
