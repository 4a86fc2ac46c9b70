# ListGroups succeeded with no group just after the coordinator was killed

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** `Admin.listGroups` returned 0 of 20 groups without an error.
- **Cause:** Each broker lists the groups that it coordinates in its own view. While the log was fenced, or the successor's view was late, none did.
- **Fix:** A broker confirms its view with the controllers, and answers `COORDINATOR_LOAD_IN_PROGRESS` while a log of `checkpoints` has no leader. A handover between the answers of two running brokers can still omit groups, because the protocol has no common point in time.
- **Test:** `KafkaGroupIT.refusesAListingWhileACheckpointLogHasNoLeader`.
- **Cost:** One round trip to the controllers for each listing.
