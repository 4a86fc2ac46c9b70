# Waiting logs or one unresponsive store stopped all uploads

- **Found by:** a model tester (scale-2 and archive-11 of 1.2.0).
- **Symptom:** A healthy log had no upload in 100 s.
- **Cause:** Jobs were ordered by lag. Those that ended in a timeout held every worker, and were first again afterwards.
- **Fix:** `UploadQueue` puts inactive and failed logs last, in turns and on half of the workers, and reserves workers for each URL. Inactive logs are not skipped, because their last entries are the most at risk.
- **Test:** `UploadScheduleTest`.
- **Cost:** With several URLs, each other one keeps a worker idle. After an outage, the first job of each log runs on half of the workers.
