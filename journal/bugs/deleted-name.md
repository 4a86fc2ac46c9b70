# deleted-name (open): a dead node blocks the reuse of a deleted topic's name

- **Found by:** a model developer, by reading.
- **Symptom:** `topic create` is refused until every node has the deletion or is declared lost.
- **Cause:** A node resolves names without the controllers for any length of time, so that reads outlast their outage. The leader cannot tell a dead node from one that is cut off, and
  would send new clients to the deleted topic. If a whole chain is cut off with it, they would even read that topic.
- **Not built:** A lease on names would stop new readers in a long outage of the controllers. A lease that most nodes can also renew would not, but nodes only talk to the members of their own chains.
  A closed connection is no proof of a dead process.
- **Test:** `TablePropagationTest.reusesNameWhileANodeIsDead` is expected to fail.
- **Also rejected:** Releasing the name once one member of each chain has the deletion, and the read leases have ended. The old logs can then answer nothing.
  But a cut-off node still gives a new client the old topic, and the other members refuse that with the final `UNKNOWN_TOPIC`, although the topic exists. That trades a wait for a wrong answer, unless every client resolves the name again at the refusing node.
