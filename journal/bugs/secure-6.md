# secure-6: A busy head with outdated keys failed a client

- **Found by:** a model tester.
- **Symptom:** The append timed out after 60 s while another client appended.
- **Cause:** One late client moved a head only if that admitted no append at all.
- **Fix:** `ReportLateAppend` has a flag for a failed authentication. After 5 s of such reports, which come from a client that
  another member has accepted, the head hands over.
- **Test:** `DetectionScenarioTest.movesBusyHeadThatKeepsRejectingOneClient` and
  `RejectedCredentialTest.reportsTheHeadAndWaitsForAnotherOne`.
- **Rerun:** Its script showed the bug in one of two runs before the fix, and passed in one run after it.
- **Cost:** A credential that is revoked only on the head moves a busy head too, as it did an idle one. Any holder of `append` can
  cause a handover with false reports. Earlier clients do not set the flag.
