# raft-10: A former controller id at another address gave a false error

- **Found by:** a model tester.
- **Symptom:** The replacement deposed the leader after 30 s, and said that the new controller did not answer.
- **Cause:** Ratis keeps the first address of an id, and has no method to change it.
- **Fix:** The leader refuses at once an id that it knows at another address, and asks for an unused one, as the manual does. The
  replicated state keeps the poll address of every former id, so a restarted leader refuses it too.
- **Test:** `ControllerServerTest.replacesRunningLeader` failed without the check.
  `ControllerIdTest` failed without the stored ids, which no script has exercised.
- **Rerun:** The original script requires success, and so still fails. A copy requires the quick refusal, the same leader, and
  success with an unused id; it passed in one run.
- **Cost:** A replacement at another address needs an unused id, and the state keeps every former id.
