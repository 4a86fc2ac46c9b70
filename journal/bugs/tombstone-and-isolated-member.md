# tombstone-and-isolated-member (open): a member without the controllers serves a value whose tombstone is gone

- **Cause:** A tombstone's retention starts once one member has reported the trim of its values. A member learns of a trim only from the controllers.
  The read lease does not prevent it: the chain's own heartbeats renew it, so that reads outlast an outage of the controllers.
- **Proposed fix:** The compactor starts the retention only after every member has reported the trim.
- **Test:** `CompactionScenarioTest.keepsTombstoneWhileAMemberWithoutControllersServesItsValue` is expected to fail.
