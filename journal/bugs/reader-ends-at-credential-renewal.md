# `follow_log` raised `UNAUTHENTICATED` although its credential was renewed

- **Id:** clients-6
- **Found by:** A model tester of 1.2.0.
- **Symptom:** The generator ended when the credential with which its stream had been opened expired.
- **Cause:** The reader took the stream's last line for a final refusal.
- **Fix:** It reconnects, and raises only if that request is refused.
- **Test:** `test_reader_reconnects_when_the_credential_of_its_stream_expires`.
- **Rerun:** `python_reader_ends_at_credential_renewal.py` holds.
- **Cost:** None.
