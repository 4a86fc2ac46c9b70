# A null in a list stopped a majority of the controllers

- **Id:** guards-1
- **Found by:** A model tester of 1.2.0.
- **Symptom:** `"assignments": [null]` ended the leader with a `NullPointerException`, and each repetition ended the next one.
- **Cause:** The admin JSON accepted null elements, and planning caught only its own refusals.
- **Fix:** The decoder refuses a null element of any list. Planning changes no state, so any other `RuntimeException` in it is logged and answered with a final failure. A failed invariant is an `Error`, and still stops the process.
- **Test:** `AdminRequestFuzzTest`. It also draws 600 requests of every type for each seed, with extreme values, and applies them. 150 seeds found no further failure.
- **Rerun:** `null_config_stops_controllers.py` holds.
- **Cost:** None.
