# user-10: a truncated batch line is reported with the next number

- **Found by:** A model tester, on real processes.
- **Symptom:** "line 3" for an error in line 2.
- **Cause:** The message used the position of the parser.
- **Fix:** It names the line on which the entry began.
- **Test:** `BatchParserTest`.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
