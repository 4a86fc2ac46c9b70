# topic-admin-keeps-suspension: a topic's admin could not resume an age limit

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** `topic set-retention` with the present age exited 0, and the limit stayed suspended.
- **Cause:** Without the right to list topics, the command sends `ConfigureTopic`. That keeps a suspension while the age is unchanged, because Kafka's tools repeat a topic's configs periodically.
- **Fix:** The command sets `resumes_age_limit`, if a preview shows that the servers accept that key.
- **Rejected:** Letting the Kafka port omit an unchanged age. Its view can predate the suspension, and a node of 1.2.0 would not omit it, so a tool could end a suspension and trim a restored topic.
- **Test:** `RestoreTest.resumesSuspendedAgeLimitThatConfigureTopicSetsAgain`.
- **Cost:** One more preview. Before the finalization to cluster version 5, such an admin must still give both limits.
