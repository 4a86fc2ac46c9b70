# leads-20: `follow?last=0` gives no position

- **Found by:** A model tester, on real processes.
- **Symptom:** A reconnect before the first entry skipped 10 entries.
- **Cause:** Only entries carried positions.
- **Fix:** The response has the header `Chainlog-Start-Position`.
- **Test:** `HttpApiTest.givesAReaderWithoutEntriesAPositionWithAFingerprint`.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
