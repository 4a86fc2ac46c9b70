# t35-1: a consumer that has read a log again cannot commit

- **Found by:** A model tester, on real processes, in an unreleased attempt at [K8](unconfirmed-entries-after-loss.md).
- **Symptom:** After an accepted loss, members without leader epochs read every record, but their commits were refused.
- **Cause:** The attempt took every commit past an abandoned checkpoint for a skip.
- **Fix:** It is undone.
- **Test:** The expected failure `KafkaIT.refusesTheCommitOfAMemberThatHasSkippedReusedOffsets` sends that commit, and fails the build if it is refused.
- **Rerun:** The script passes.
- **Cost:** The skips of K8 stay silent.
