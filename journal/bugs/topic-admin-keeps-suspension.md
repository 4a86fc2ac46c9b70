# topic-admin-keeps-suspension (open): a topic's admin cannot resume an age limit

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** `topic set-retention` with the present age exited 0, and the limit stayed suspended.
- **Cause:** Without the right to list topics, the command sends `ConfigureTopic`, which keeps a suspension while the age is unchanged.
- **State:** Not tried.
