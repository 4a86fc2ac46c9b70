# review-4: a log that cannot commit blocks producers of other topics

- **Found by:** A model tester, on real processes.
- **Symptom:** A log that could not commit blocked other topics' producers.
- **Cause:** Its batches held the shared memory gate.
- **Fix:** A stalled log releases its charge and takes no further batch. Those bytes stay on the heap for up to 10 s.
- **Test:** `KafkaProtocolIT.passesNoFurtherBatchToALogThatCannotCommit`, which covers the refusal and not the release of memory. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
