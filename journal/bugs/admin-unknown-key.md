# admin-unknown-key: Admin requests with a misspelled key or a fraction were accepted

- **Found by:** a model reviewer.
- **Symptom:** `revision` in place of `base_revision` was ignored, so the change was unconditional, and an offset of 3.9 was
  accepted. Seen in unit tests.
- **Cause:** `AdminJson` kept Jackson's defaults.
- **Fix:** It refuses both.
- **Test:** `AdminConditionTest.refusesMisspelledKeyOfCondition` and `refusesFractionInPlaceOfInteger` failed without the fix.
- **Rerun:** It has no script.
- **Cost:** A program that sends undocumented keys is refused.
