# A client never used a corrected credential after PERMISSION_DENIED

- **Id:** tester-clients-6
- **Found by:** A model tester of 1.2.0.
- **Symptom:** A disk queue was refused every 30 s for 11 minutes after its credential file had been corrected.
- **Cause:** The file is read for each connection, and the retries kept the connection open.
- **Fix:** After a denial, the session reads the credential before its next request, and reconnects if it differs. That covers reads too.
- **Test:** `RejectedCredentialTest.usesACorrectedCredentialAfterADenial`.
- **Cost:** One read of the file after each denial.
