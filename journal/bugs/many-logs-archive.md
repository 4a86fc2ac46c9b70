# First archiving and a restore grew faster than the number of logs
- **Found by:** A model developer, with `testing/bench/measure-log-counts`.
- **Symptom:** 1,024 logs were archived in 17 to 20 s, and 10,240 not in 250 s. A restore of 4,096 logs on 4 loaded nodes activated 8 logs a second.
- **Causes and fixes,** from JFR profiles of 4,096 logs on 4 nodes:

| Cause | Share | Fix |
| --- | --- | --- |
| A restore extended all logs at once. Each of their replicas then ran its copies at every tick and queried its peers, while reads and imports complete a few at a time through the same core thread. | Saturated the nodes | A node keeps at most 128 extended logs fenced (`ExtensionLimiter`). |
| Each archiver report was a command and a table version, one at a time, and a version costs work for every log. | The limit of archiving | Queued requests of distinct logs share a command (`AdminQueue`). |
| A node scanned all chains for its contact nodes at each table version. | 28% of its core thread in archiving | `ChainTable` counts memberships. |
| Ticks and reports searched the topic's log ids. | 20% of it in a restore | `TopicDescriptor.findLogIndex` |
| Each import of request ids built a map of all logs. | 4% of it in a restore | `ClientMerger` compares a count of deletions. |
| Each learner candidate summed the growth of all replicas of its node. | 29% of the leader's core thread in a restore | `SpaceLedger` sums once in a round. |
| The archiver, `archive restore` and `cluster start` polled the whole status at a fixed interval. | 30% of that thread in archiving, with the script's polls | They pause for at least 1 ms for each 4 logs. |

- **Result,** from single runs on 8 shared cores with a load average of 50 to 190: archiving went from 2,565 logs in 100 s to 4,096 in 90 s. With all fixes but the limiter and the `ClientMerger`, the restore had 1,119 logs after 140 s. With all, it took 69 s, at a steady 90 logs a second. The whole script then passed with 137 s for archiving and 81 s for the restore, against 216 s and a timeout at 300 s.
- **On an idle machine,** the times of 1,024 logs did not change, and 10,240 were archived in 194 to 197 s in three runs. That is linear. The runs reached their time limit before the restore of 10,240.
- **Wrong guesses:** The heaps of 2 GiB were promoted garbage: a full collection left 83 to 176 MB on a node. The searches that time out in a backlog are dropped before they start, so they repeat no read.
- **Rejected:** A limit on searches of the archive's end: the search after a cold start expires, so a delay could skip it. A longer tick for repairs: range reports expire after 3 s.
- **Cost:** Above 4,000 logs an archiver polls less often than once a second, and checkpoints need three polls. If 128 logs of a node cannot recover, the next ones wait for 30 s.
- **Left:** Each poll of a node, each status and each catalog version still costs work for every log. A first upload takes about nine sequential Raft commits, on 12 workers.
- **Not reproduced:** By reading, thousands of archived logs on a slow store can pass the 10 s of the search after a cold start, and resume without it.
- **Tests,** seen to fail without the fixes: `ManyLogsRestoreScenarioTest`, `ArchiveControlTest.commitsConcurrentReportsOfDistinctLogsTogether`, `ChainTableTest.listsContactNodesWithoutReadingUnchangedChains`, `TopicDescriptorTest`, `LogPlannerTest.sumsTheGrowthOfANodesLogsOnceInARound`.
