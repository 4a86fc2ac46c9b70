# kafka-6: one unreadable log stops a group member in all logs (partly open)

- **Found by:** A model tester, on real processes.
- **Symptom:** One unavailable log stops a starting group member in all logs.
- **Cause:** OffsetFetch verifies each offset by a read.
- **Fix:** After 2 s, Java's client and librdkafka from 2.13 get the stored offset with its leader epoch, and validate it when the log returns. librdkafka does so in `rd_kafka_toppar_fetch_start`; 2.13.2 is the only release with which that was run.
- **Still open:** Other clients, and offsets without an epoch. `UNSTABLE_OFFSET_COMMIT` for the one partition was tried: kcat started none, because librdkafka repeats the whole request. After any other code, `rd_kafka_assignment_apply_offsets` never starts that partition. An unverified offset could skip records. Not tried: removing the partition from the assignment, with a rebalance when the log returns.
- **Test:** `KafkaIT.startsAGroupMemberWhileOneOfItsLogsIsUnavailable`. Seen to fail without the fix. `startsKcatWhileOneOfItsLogsIsUnavailable` is expected to fail. `ClientSoftwareTest` covers the recognition of librdkafka, of which the build has no recent release.
- **Rerun:** The scripts that showed it pass on the fixed build. confluent-kafka 2.13.2, which failed on the previous build, read the healthy log during a kill, a pause and an accepted loss of the other, and then every new record of that.
- **Cost:** The checkpoint topic is scanned for such a request.
