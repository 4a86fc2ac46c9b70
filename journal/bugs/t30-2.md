# t30-2: a coordinator that is cut off refuses a valid commit as out of range

- **Found by:** A model tester, on real processes.
- **Symptom:** Java's `commitSync` threw after `OFFSET_OUT_OF_RANGE`.
- **Cause:** A leader epoch that the node's table still lacked after 1 s was taken for one of another history.
- **Fix, test and cost:** The confirmation of [t30-4](t30-4.md) replaces that wait.
- **Rerun:** The script passed, in one run.
