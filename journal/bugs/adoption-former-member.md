# A former member's restart made an adopted log wait for `accept-data-loss`

- **Found by:** a model tester by reading, and reproduced in the controller's model tests only.
- **Symptom:** A former member restarted with a damaged suffix between an adoption and the log's first epoch. Status said that no
  intact replica was left, although all three members ran.
- **Cause:** An adoption counted every holder as the possible last member of an unknown epoch.
- **Fix:** A recovery does not wait for an idle holder whose last marker is older than another's.
- **Test:** `RestoreTest.recoversAdoptedLogWhenFormerMemberRestartsWithDamagedSuffix` failed without the fix.
- **Rerun:** There is no script.
- **Cost:** Such a holder rejoins as a learner. The same restart of a member of the last epoch still needs the command, which then
  resumes from the longest replica.
