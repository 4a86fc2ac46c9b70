# tombstone-and-isolated-member: a member without the controllers served a value whose tombstone was gone

- **Cause:** A tombstone's retention started once one member had reported the trim of its values. A member learns of a trim only from the controllers.
  The read lease does not prevent it: the chain's own heartbeats renew it, and a chain at its minimum length keeps such a member. A reader that then changed members missed the tombstone.
- **Fix:** `TrimConfirmation` asks every member. The retention starts only if all have the trim, and 4 s later, which covers the read lease of a member that was just removed. Compaction itself continues.
- **Rejected:** Refusing reads after `delete.retention.ms` without the controllers. A reader could still get the value just before that limit, and reads would not outlast an outage.
- **Wrong guess:** The first test isolated the head of the snapshot log. That log then became unreadable, so no tombstone expired.
- **Test:** `CompactionScenarioTest.keepsTombstoneWhileAMemberWithoutControllersServesItsValue` failed for all 10 seeds without the fix. No test covers the 4 s.
