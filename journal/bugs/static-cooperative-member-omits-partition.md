# A static, cooperative member that crashed in a revocation left the partition without an owner

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** No member got the partition's record in 330 s.
- **Cause:** Its successor was resumed without a rebalance, although the predecessor owed a second join.
- **Fix:** The restart of a member whose assignment has revoked partitions causes a rebalance.
- **Test:** `ConsumerGroupTest.rebalancesWhenAStaticMemberRestartsDuringARevocation`, seen to fail without the fix.
- **Cost:** None known.
