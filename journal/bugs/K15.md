# K15: the version is that of an incompatible release

- **Found by:** A model tester, on real processes.
- **Symptom:** The poms, the tarball and `--version` said 1.0.0.
- **Cause:** It was never raised.
- **Fix:** It is 1.1.0.
- **Test:** `CommandContractIT.printsTheVersionOfTheNewestChangelogSection`.
- **Rerun:** The find had no script.
- **Cost:** None known.
