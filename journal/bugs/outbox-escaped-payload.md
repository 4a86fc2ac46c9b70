# A payload of escaped characters blocked a Python outbox

- **Id:** clients-8
- **Found by:** A model tester of 1.2.0.
- **Symptom:** 4 MiB of quotation marks made a line above 8 MiB, whose refusal was retried for ever.
- **Cause:** Printable text was always sent as JSON text, which can double it.
- **Fix:** Text is used only where it is no longer than Base64.
- **Test:** `test_passes_an_event_whose_escapes_would_exceed_a_request`.
- **Rerun:** `outbox_stops_at_escaped_payload.py` holds.
- **Cost:** None. Such a line that 1.2.0 has already stored still blocks its outbox.
