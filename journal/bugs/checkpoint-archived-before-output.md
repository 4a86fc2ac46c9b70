# A restore kept a job's offset without its output

- **Found by:** a model tester (user-8 of 1.2.0).
- **Symptom:** 50 inputs and the group's offset were restored, and none of the outputs, so the job skipped them.
- **Cause:** Each log had its own upload interval.
- **Fix:** An archiver reads the latest offsets of the checkpoint logs and then of all others, and uploads the checkpoints up to theirs once the others are archived (`CheckpointBarrier`). The proposal was to store a time before which all logs are archived, and to cut there in the restore. It was rejected unbuilt: every restore would fork `checkpoints`, so each second one would need `--newest-history`, and it relies on the heads' clocks.
- **Test:** `UploadScheduleTest.uploadsACheckpointOnlyAfterTheEntriesThatPrecededIt` and `repeatsAFailedQueryOfOffsets`.
- **Cost:** One query for each log and interval. Checkpoints lag by up to two intervals, and are neither archived nor trimmed while any archived log is down or failing. An archiver of 1.2.0 does not keep the order.
