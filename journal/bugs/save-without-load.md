# save-without-load: a checkpoint store without a load overwrote a reset

- **Found by:** A model, as a lead. A model developer reproduced it on real processes.
- **Symptom:** After `checkpoint set --offset 1`, the first save of a running store moved the checkpoint to 4.
- **Cause:** The fence exempted a store that had neither loaded nor saved, although the manual has no such exception.
- **Fix:** That store is treated like one whose load found no checkpoint.
- **Test:** `CheckpointStoreTest.fencesAStoreWithoutALoadAfterAReset`, seen to fail without the fix.
- **Rerun:** The save fails with `STALE_CHECKPOINT`, and succeeds after a load.
- **Cost:** A program that only saves must load once if its checkpoint was ever reset or rewound. A new Kafka coordinator proves its role once for each such offset that it has not fetched. In one run each, that first commit of 256 partitions took 0.87 s instead of 0.44 s.
