# reports-10

- Found by: a model tester. A model developer traced the rest with class histograms.
- Symptom: A quiet node kept 3 KB for each deleted log, and 1.3 KB after a first fix.
- Cause: The batch cache referred to it. So did the route watches of each client, the gateway's included, and the node's route polls, which also counted towards its limit of 100,000.
- Fix: The next tick evicts its batches. A node drops the polls of a deleted log, and a client removes such watches when their number has doubled.
- Test: StoreTest.evictsCachedBatchesOfDeletedLog, SessionPoolTest, RouteWatchersTest.releasesThePollsOfADeletedLog.
- Script: It passes. 11 minutes after the last deletion, the heap had grown by 15 MB for 55,808 logs, against 78 MB for 60,928 before. A client's timers still hold a route for 5 to 10 minutes, and the chain table keeps the id of each deleted log.
- Cost: None known. Speed was not measured.
