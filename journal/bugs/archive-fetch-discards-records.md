# A consumer with a large `fetch.min.bytes` got almost nothing from the archive

- **Id:** reports-4
- **Found by:** A model tester of 1.2.0.
- **Symptom:** 0 to 2,076 of 20,000 records arrived in a minute.
- **Cause:** A fetch with too few bytes discarded them and read again. At its deadline that read was pending, so it answered with none.
- **Fix:** A fetch that has a result from the archive is answered at once.
- **Test:** The last fetch of `KafkaReadIT.keepsPositionsOfEarlierEpochsAndReportsTheLostEndAfterARestore`.
- **Rerun:** `archive_replay_with_fetch_min_bytes.py` holds.
- **Cost:** Such a response can be smaller than `fetch.min.bytes`, as one with a backlog already could.
