# reports-5: a compatible assignor is refused after a failover

- **Found by:** A model tester, on real processes.
- **Symptom:** A compatible assignor was refused after a failover.
- **Cause:** Only the elected protocol was stored.
- **Fix:** All protocol names are stored.
- **Test:** `ConsumerGroupTest.knowsEveryProtocolOfAMemberAtTheNextCoordinator`. Seen to fail without the fix.
- **Rerun:** The scripts that showed it pass on the fixed build.
- **Cost:** None known.
