# adoption-witness-restart: an adopted log asked for `accept-data-loss` although it had every entry

- **Found by:** A model's run of the simulator, seed 73022173.
- **Symptom:** One of two disks was corrupted. After an adoption and a further power loss, status said "no intact replica of epoch 1003007 is left". Both replicas had all 20 entries.
- **Wrong guess:** That the simulator had destroyed both copies. The trace's "restore disk" ends a slow or full disk, and is no rollback. `DamageBudget` was right, and nothing was lost.
- **Cause:** An adoption cannot know the last chain, so each witness counts as an epoch with one member. Those records stayed until an epoch was active.
  Any restart of a witness in that time therefore needed an operator: `log resume` for an intact disk, and `accept-data-loss` for one with a damaged suffix.
- **Fix:** The first recovery already stores the position that covers all witnesses. A replica at or past it now covers their records, because an old or damaged disk cannot reach it without the entries.
- **Rejected:** Dropping the records at that recovery. The next chain's members may all return on older disks, and only the position shows that.
- **Unchanged:** A restart in the milliseconds between the adoption and that recovery still needs the operator. A witness may have committed alone until it was fenced.
- **Test:** `AdoptionWitnessScenarioTest`. Its two resuming cases failed in all 20 runs without the fix.
