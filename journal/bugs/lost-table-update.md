# lost-table-update: a node took an old chain table for current

- **Found by:** A model's run of the simulator, seed 15010689. It was not shown on real processes.
- **Symptom:** After a one-way partition, the member of a new log answered `UNKNOWN_LOG`, which ended a reader.
- **Cause:** The leader does not repeat an update at once, because polls cross it. The node took a confirmation without an update as proof that its table was current, although the update was lost. Read leases use the same proof.
- **Fix:** `PollReply.Accepted` names the table version that the confirmation is for.
- **Test:** `refusesNoNewLogAsUnknownAfterALostTableUpdate`, a scenario of the simulator. Seen to fail without the fix.
- **Rerun:** The seed passes.
- **Cost:** One more field in each poll reply.
