# A head of 1.1.0 accepted tombstones and producer timestamps

- **Id:** upgrade-4, upgrade-6
- **Found by:** A model tester of 1.2.0.
- **Symptom:** A deleted Kafka group could never join again, and a search by time skipped a record.
- **Cause:** Only heads of 1.2.0 refuse them before cluster version 4.
- **Fix:** The session answers such an attempt itself with `UNSUPPORTED_VERSION` if the node lists no granted options. It does so for each attempt, because the head can change, and the usual rules give `UNKNOWN` after an unresolved one. Clients of 1.2.0 remain affected.
- **Test:** `FormerReleaseTest`.
- **Cost:** None.
