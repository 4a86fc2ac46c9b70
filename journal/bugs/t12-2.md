# t12-2: librdkafka stores records twice after plain restarts

- **Found by:** A model tester, on real processes.
- **Symptom:** With `message.timeout.ms=3000` and killed nodes, 4 to 12% of the records were stored twice.
- **Cause, fix, test, rerun and cost:** See the delayed original in [kafka-1](kafka-1.md).
