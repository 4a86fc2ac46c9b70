# kafka-6: one unreadable log stops a group member in all logs (partly open)

- **Found by:** A model tester, on real processes.
- **Symptom:** One unavailable log stops a starting group member in all logs.
- **Cause:** OffsetFetch verifies each offset by a read.
- **Fix:** After 2 s, Java's client and librdkafka from 2.13 get the stored offset with its leader epoch, and validate it when the log returns. librdkafka does so in `rd_kafka_toppar_fetch_start`; 2.13.2 is the only release with which that was run.
- **Fix for other clients:** SyncGroup omits a log that has a committed offset and answers no query within 2 s. The membership stores these logs first, and any coordinator starts a rebalance when one answers.
- **Still open:** Offsets without an epoch in a validating client. In other clients, manual assignments, and assignments with user data, which may refer to the partitions. `UNSTABLE_OFFSET_COMMIT` for the one partition was tried: kcat started none, because librdkafka repeats the whole request. After any other code, `rd_kafka_assignment_apply_offsets` never starts that partition. An unverified offset could skip records. Withholding from validating clients was not tried.
- **Test:** `KafkaIT.startsAGroupMemberWhileOneOfItsLogsIsUnavailable`, `startsKcatWhileOneOfItsLogsIsUnavailable` and `assignsAWithheldLogWhenItReturnsAfterARestartOfTheCoordinator`. Seen to fail without the fix. `startsAConsumerWhoseNativeOffsetIsInAnUnavailableLog`, `startsKcatWithAManualAssignmentWhileOneOfItsLogsIsUnavailable` and `KafkaGroupIT.withholdsALogFromAnAssignmentWithUserData` are expected to fail. `ClientSoftwareTest` covers the recognition of librdkafka, of which the build has no recent release.
- **Rerun:** The scripts that showed it pass on the fixed build. confluent-kafka 2.13.2, which failed on the previous build, read the healthy log during a kill, a pause and an accepted loss of the other, and then every new record of that.
  Java 2.3.1 and 2.7.2, kafka-python and kafkajs read the healthy log within 4 s, and the other after its return, with one more rebalance and no repeated record.
- **Cost:** One query for each assigned log of such a client in each rebalance. During a rolling upgrade, a coordinator of an earlier release assigns a withheld log only in the next rebalance.
