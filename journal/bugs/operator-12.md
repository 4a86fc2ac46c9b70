# operator-12: `topic create` refused equal settings

- **Found by:** a model tester.
- **Symptom:** It failed while the age limit was suspended.
- **Cause:** The comparison included the suspension.
- **Fix:** The comparison ignores it, and it stays in force.
- **Test:** `ClusterTimeTest.acceptsRepeatedTopicCreationAndKeepsAgeLimitSuspended` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** None.
