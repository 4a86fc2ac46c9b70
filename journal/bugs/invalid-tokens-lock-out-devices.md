# Callers without a credential made a gateway refuse new devices

- **Id:** guards-9
- **Found by:** A model tester of 1.2.0.
- **Symptom:** With 8,000 wrongly signed tokens a second, 40 to 65% of new devices got `UNAVAILABLE`.
- **Cause:** A refused token kept one of the 4,096 slots for unverified tokens for up to a second.
- **Fix:** A new token takes the slot of the oldest refused one.
- **Test:** `RemoteCredentialsTest.admitsANewTokenAfterAFloodOfRefusedOnes`.
- **Rerun:** `invalid_tokens_lock_out_new_devices.py` holds.
- **Cost:** In such a flood, a refused caller may get `UNAVAILABLE` instead of its final refusal.
