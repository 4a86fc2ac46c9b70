# After a restore, a Java Kafka group rewound to the log's start

- **Id:** archive-1
- **Found by:** A model tester of 1.2.0.
- **Symptom:** A group at offset 80 consumed from 0, if the log had had a failover after its last commit.
- **Cause:** A restore imports only the epoch of the last batch, as if it began at 0. OffsetForLeaderEpoch found no term for the committed epoch, and answered with the log's start. A rebuilt member has such inexact epochs too.
- **Fix:** One rule for members and gateways: epochs are trusted only from the trim offset on, so the answer is at least that offset, unless a recorded lost end lowers it. Searching the archive for the epoch, as proposed, would make each validation wait for the store; the search no longer reads it at all.
- **Test:** `KafkaReadIT.keepsPositionsOfEarlierEpochsAndReportsTheLostEndAfterARestore`.
- **Rerun:** `kafka_group_rewinds_after_restore.py` holds.
- **Cost:** A consumer that has read records of a gap from before a second restore is not told, because the archive keeps no epoch for such a gap.
