# reports-1: a consumer on a slow link receives nothing

- **Found by:** A model tester, on real processes.
- **Symptom:** A consumer on a slow link received nothing.
- **Cause:** The write timeout covered a whole response.
- **Fix:** The timeout restarts with each 64 KiB, and responses shrink as output memory fills.
- **Test:** `KafkaProtocolIT.keepsConnectionsThatReadResponsesSlowly`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
