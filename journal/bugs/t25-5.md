# t25-5: appends used up the reserve while the query of the free space failed

- **Found by:** A model tester, on real processes.
- **Symptom:** A trim then freed nothing, even after a restart. No release had this.
- **Cause:** An attempted fix returned to the last measurement after each failure, and so counted no writes. It was undone.
- **Fix and test:** See [free-space-query](free-space-query.md).
