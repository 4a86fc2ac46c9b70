# snapshot-read-below-minimum: a snapshot was unreadable while one of two nodes was isolated (no defect)

- **Found by:** A model developer, in the first test for [tombstone-and-isolated-member](tombstone-and-isolated-member.md).
- **Trace:** In the simulator, on chains of 2 and of 3 at their minimum length, without spares, and with an ordinary topic. A head that does not poll counts as failed, because it admits nothing and no learner could follow it.
  The next epoch lists it last, and it never learns of that epoch. No member can then confirm the end of the log, as with a dead member. The others still serve reads by offset. Isolating a follower changes no epoch, and all queries go on.
- **Why the snapshot:** Each read of a snapshot first asks for the end of its log. So it waits where a read by offset does not, as every Kafka fetch does.
- **Rejected:** Reading the first snapshot after the log's start, which needs no barrier. A member that has missed a trim would serve a value whose tombstone has expired in a later snapshot.
  Keeping the isolated head would preserve the queries, but then a spare could not restore appends.
