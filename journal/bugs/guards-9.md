# guards-9: The manual did not say that `admin` on a topic deletes it

- **Found by:** a model tester.
- **Symptom:** `topic delete` succeeded with that credential.
- **Cause:** The table of actions omitted the deletion, which is intended.
- **Fix:** The table lists it.
- **Test:** None, as only the manual changed.
- **Rerun:** Its script follows the manual, and passed in one run.
- **Cost:** None known.
