# A topic's admin could not run `topic set-retention`

- **Id:** guards-11 of 1.2.0. **Found by:** a model tester.
- **Symptom:** "credential does not allow ListTopics".
- **Cause:** the command listed all topics, to fill in an omitted limit.
- **Fix:** if that is denied, it sends `SetRetention` with both given limits, or else `ConfigureTopic`, which keeps the omitted one. The latter needs cluster version 4, and only a changed age ends a suspension with it.
- **Test:** `SecuredTarballIT`. **Cost:** none.
