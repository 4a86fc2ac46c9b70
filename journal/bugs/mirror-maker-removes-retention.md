# MirrorMaker removed a migrated topic's retention limits (user-6 of 1.2.0)

- **Found by:** A model tester, on real processes of 1.2.0.
- **Symptom:** Both limits were `none` once MirrorMaker ran.
- **Cause:** It deletes each config that is a default at the source. Kafka's default is 7 days, and chainlog's is no limit.
- **Fix:** A request that also resets configs that chainlog lacks, as MirrorMaker's always does, removes no limit. A deletion of the limit alone still does.
- **Test:** `KafkaAdminIT.keepsTheRetentionWhenMirrorMakerResetsTheDefaultsOfItsSource`.
- **Cost:** If a source topic returns from its own retention to the default, the mirrored topic keeps the former limit.
