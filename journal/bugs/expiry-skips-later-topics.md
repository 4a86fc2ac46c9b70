# One bad object stopped the expiry of later topics

- **Found by:** a model tester (leads-13 of 1.2.0).
- **Symptom:** No topic after the failing one expired.
- **Cause:** The loop ended at the first exception.
- **Fix:** The command continues, and exits 1 with all failures.
- **Test:** `ArchiveIT.expiresTheOtherTopicsIfOneFails`.
- **Cost:** None.
