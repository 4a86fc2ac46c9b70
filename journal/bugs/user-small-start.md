# user-small-start: SIGTERM during a start exited 143, and the key hash was not shown

- **Found by:** A model tester, on real processes.
- **Symptom:** Those, and a refusal of `topic create` that showed equal settings.
- **Cause:** The shutdown hook was installed after the start. The texts predate key hashes.
- **Fix:** A signal during the start exits 0. `topic list` and the refusal name the key hash.
- **Test:** `ServerProcessTest.exitsWithStatus0AfterASignalDuringTheStart`, seen to fail without the fix, and `CommandContractIT.routesKeyByPublishedHash`.
- **Rerun:** The finds had no scripts.
- **Cost:** None known. A signal during the JVM's own start still gives 143.
