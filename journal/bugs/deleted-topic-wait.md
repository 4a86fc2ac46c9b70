# deleted-topic-wait: appends to a deleted topic waited for a dead head

- **Found by:** Simulator seeds 11012891 and 13004860. A model developer repeated it on real processes.
- **Symptom:** A topic was deleted, and its former head went down. The next append of a running client waited for its timeout.
- **Cause:** The other members dropped the client's `WatchRoute` polls unanswered, and a client sends them no other request while they hold one.
- **Fix:** A deletion refuses the polls with `UNKNOWN_TOPIC`, paced like a change of the head. The client does not renew the polls of a deleted log.
- **Test:** `ControlPlaneScenarioTest.refusesHeldRoutePollsWhenTheirTopicIsDeleted`, and `refusesAppendToDeletedTopicPromptlyWhileItsHeadIsDown` with the client library. Both were seen to fail without the fix.
- **Rerun:** Both seeds pass. `chainlog append` gets `UNKNOWN_TOPIC` after 0.4 s instead of its timeout of 20 s.
- **Cost:** A client that learns of the deletion while it is idle uses a new topic of that name without one refusal, as a new client does.
