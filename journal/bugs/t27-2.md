# t27-2: without the controllers, one unreadable log stopped a starting member in all logs

- **Found by:** A model tester, on real processes.
- **Symptom:** Java 4.4 and librdkafka 2.13 read no healthy partition. Older clients did.
- **Cause:** A node without the controllers closes a connection whose request has waited for 1 s. An offset fetch gives up its verification only after 2 s.
- **Fix:** A fetch that starts during the outage keeps its connection.
- **Test:** `KafkaGroupIT.fetchesTheOffsetOfAnUnavailableLogWithoutTheControllers`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** Such a fetch can wait for its timeout on a node that is cut off meanwhile.
