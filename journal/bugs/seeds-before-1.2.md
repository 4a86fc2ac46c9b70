# seeds-before-1.2: four defects among 20,400 new seeds

Six ranges of 3,400 seeds, from 89,304,000 to 90,131,399, ran on the commit "Follow the refusal of a finalization in the simulator". 17 failed, 13 of them in the check of a chain's spread over sites.

| Seed | Defect | Fix | Test |
| --- | --- | --- | --- |
| 89480731 | A gateway started while the controllers were empty and all nodes were down. It took their new cluster id, and its readers ended with a false `HISTORY_CHANGED`. 89480766 had the same error. | A gateway takes no first table that lists no node. If a new, empty node has joined those controllers, they look like a new cluster, and this [does not help](gateway-before-adoption.md). | `GatewayAdoptionScenarioTest` |
| 90128174 | A head without the cluster time wrote the gap of a lost end with the last timestamp of its log, which was 0. The age limit trimmed the gap at once, so a reader before it got `OFFSET_TRIMMED`, at which a Kafka consumer may skip to the end. | That head's marker waits for the time, as its appends do anyway. Reads of the log's end wait too. | `GapRetentionScenarioTest.writesTheGapOfALostEndOnlyWithATimestamp`, in 2 of its 10 seeds |
| 90130313 | `accept-data-loss` ran 1 ms before a longer replica confirmed the fence. It resumed from a shorter one, and gave the other up, as its preview said. | The command is refused while a running node has a longer replica and has not confirmed the epoch. | `DataLossScenarioTest.givesUpNoLongerReplicaThatRunsButHasNotLearnedOfTheFence` |
| 89304461 and others | A chain with two members in one site waited 5 minutes for its destroyed holder in the missing site, although the log had a few kilobytes and that site had other nodes. Three such seeds were read. | A log that is a short copy waits 10 s. | `SiteSpreadTest.movesShortLogToAnotherNodeIfItsHolderStaysDown` |

## The next 20,400 seeds

Six further ranges, between 100,152,000 and 114,379,399, ran on the commit "Record the controllers' figures at 1,024 logs". One failed.

Seed 114210256 ends with "the chains are not whole", although status and every node's report show whole chains with equal ends. By its trace, the simulator's own view is stale.
A rollback of the controllers lost a few trims while every node restarted, so table versions were issued again. `SimulatedCluster.recordTableUpdate` ignores versions up to the highest one that it has seen, and missed the new chains.
It now also takes an update that has a new epoch. With that change on the same commit, the seed passes all its checks.
