# An unreadable snapshot delayed a consumer's other partitions (kafka-9 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** While the snapshot log of a compacted partition was down, each fetch took 10 s for all partitions.
- **Cause:** Only reads of the archive ran in the background. The range query of the compacted log succeeded, and the response waited for the read.
- **Fix:** Any read that takes over 1 s continues in the background, as one of the archive does, and later fetches of that connection do not wait for it.
- **Test:** `KafkaReadIT.respondsWithoutThePartitionOfAnUnreadableSnapshot`. Seen to fail without the fix.
- **Rerun:** The script holds: the healthy partition waits up to 2.1 s.
- **Cost:** One timer for each group of reads. The other partitions wait 1 s for each new attempt.
