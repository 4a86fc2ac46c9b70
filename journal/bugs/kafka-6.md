# kafka-6: one unreadable log stops a group member in all logs (partly open)

- **Found by:** A model tester, on real processes.
- **Symptom:** One unavailable log stops a starting group member in all logs.
- **Cause:** OffsetFetch verifies each offset by a read.
- **Fix:** After 2 s, Java's client gets the stored offset with its leader epoch, and validates it when the log returns.
- **Still open:** Other clients, and offsets without an epoch. `UNSTABLE_OFFSET_COMMIT` for the one partition was tried: kcat started none, because librdkafka repeats the whole request. After any other code, `rd_kafka_assignment_apply_offsets` never starts that partition. An unverified offset could skip records.
- **Test:** `KafkaIT.startsAGroupMemberWhileOneOfItsLogsIsUnavailable`. Seen to fail without the fix. `startsKcatWhileOneOfItsLogsIsUnavailable` is expected to fail.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** The checkpoint topic is scanned for such a request.
