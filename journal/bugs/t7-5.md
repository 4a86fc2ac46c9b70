# t7-5: The replacement of the leading controller halted all logs

- **Found by:** a model tester.
- **Symptom:** With one node down, about one `controller replace` of the leader in three ended in a halt.
- **Cause:** The new member won the election before it had applied a command, and one of the two current votes arrived too late to
  count.
- **Fix:** That of [t7-1](t7-1.md).
- **Test:** That of t7-1.
- **Rerun:** Its script passed in one run of 18 replacements.
- **Cost:** That of t7-1.
