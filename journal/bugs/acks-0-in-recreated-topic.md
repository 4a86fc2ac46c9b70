# acks-0-in-recreated-topic (open): delayed batches enter a re-created topic

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** A quota delayed a producer with `acks=0`, and its topic was deleted and created again with more logs. 95 earlier records entered the new topic at their former partition index. Release 1.2.0 stored 125.
- **Cause:** Not traced. The requests probably wait unread in the socket, and Produce 8 names no topic id. Batches that the broker has read keep their topic id.
- **State:** Not tried, and no test.
