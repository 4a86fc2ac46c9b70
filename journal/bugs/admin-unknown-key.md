# admin-unknown-key: A misspelled key made an admin change unconditional

- **Found by:** a model reviewer.
- **Symptom:** A request with `revision` in place of `base_revision` was accepted. Seen in a unit test.
- **Cause:** Unknown keys were ignored.
- **Fix:** `AdminJson` refuses them by name.
- **Test:** `AdminConditionTest.refusesMisspelledKeyOfCondition` failed without the fix.
- **Rerun:** It has no script.
- **Cost:** A program that sends undocumented keys is refused.
