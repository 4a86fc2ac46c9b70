# rolled-back-topic-name: a rollback let a new topic's name and offsets be used again

- **Found by:** a model developer, by reading.
- **Symptom:** A topic was created and took entries while only its members had its catalog. The controllers returned to a snapshot while those nodes were down, and resumed with
  the other nodes. A topic of the same name then started at offset 0.
- **Cause:** A recruit waited until half of the nodes had synced a catalog, but a topic's first members did not.
- **Fix:** A topic starts with an empty reservation, which the leader raises once half of the nodes have synced a catalog with it. One node of any majority therefore halts a
  rolled-back leader, unless the topic has never had an entry. Heads hold appends meanwhile, as at any reservation.
- **Options:**

  | Option | Assessment |
  | --- | --- |
  | Delay only the response to `topic create` | Other clients can append before that response. |
  | Refuse new topics while any node is unverified | Among 300 nodes, one is always dead. |
  | Start new topics at a high offset while any node is unverified | No offset is reused, but one name has two topics with entries, and a power loss makes new topics start above 0. |
  | **An empty reservation** | Chosen. It needs no new state or message. |

- **Test:** `PartialResumptionTest.assignsNoOffsetTwiceUnderNameThatOnlyDeadNodesKnow` and `reservesOffsetsOfNewTopicOnceHalfOfTheNodesHaveStoredIt` failed without the fix.
  `ControllerRestartScenarioTest.acknowledgesNothingInTopicThatOnlyMinorityKnows` catches the mutation `reserve-offsets-of-unpublished-topic`.
- **Cost:** A creation writes each catalog twice, and the first append waits for one catalog sync and one command. While most nodes are down, a new topic accepts no appends, and status says so.
- **On the way:** `ModelNode` dropped the table updates that it could not store, where a real node keeps them in memory. The shifted timing made it report a stamp without a leader.
