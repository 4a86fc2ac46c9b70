# t27-3: a node that was cut off kept naming itself coordinator

- **Found by:** A model tester, on real processes.
- **Symptom:** Two nodes coordinated one group, and a kafkajs member received records beside their new owner.
- **Cause:** Without the controllers, a node confirms 16 of its logs, in the order of their topics' names. Chains of one always pass.
- **Fix:** It confirms replicated topics first, and among them `checkpoints`.
- **Test:** `KafkaGroupIT.namesNoCoordinatorIfOnlyChainsOfOneAreConfirmed`. Seen to fail without the fix.
- **Rerun:** The script passed, in one run.
- **Cost:** None beyond that of clusters without such topics.
