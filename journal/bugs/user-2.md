# user-2: `append` with a closed standard input stores a file of the JDK

- **Found by:** A model tester, on real processes.
- **Symptom:** 944,555 entries of `lib/modules`, and exit status 0.
- **Cause:** The JVM opened that file as descriptor 0.
- **Fix:** `bin/chainlog` refuses such an `append`, and opens `/dev/null` on every other closed standard descriptor. Java cannot
  tell afterwards, so the launcher checks.
- **Test:** `CommandContractIT.refusesToAppendFromAClosedStandardInput`.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
