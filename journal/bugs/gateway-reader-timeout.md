# Seed 52005986: a reader behind a gateway ended with a timeout (open)

- **Found by:** one of 6,000 new seeds at 5c79e055.
- **Symptom:** A tailing reader at offset 0 ended with `timed out after 10000 ms waiting for [gateway0:7000]`. No entry was lost or wrong.
- **Cause:** Not diagnosed. Its only bootstrap gateway crashed repeatedly, so a subscription may have failed to start, which the check does not allow.
- **Replay:** `testing/simulator/run --trace --first-seed 52005986` at that commit.
