# joining-controller-exit: A new controller exited if its copy of the log paused

- **Found by:** a model as a lead, and reproduced by another on real processes.
- **Symptom:** `controller replace` succeeded. The link to the new controller stalled, and it exited with "this controller was replaced".
- **Cause:** The copied log had only member lists from before its addition. At its election timeout, Ratis found `NOT_IN_CONF` and closed the server.
- **Fix:** `JoinWatch` resets the election timer until the log lists the controller. Meanwhile it starts no election, and still votes.
- **Test:** `RpcFilterTest.keepsRunningAndVotesWhileItsLogPredatesItsAddition` failed without the fix.
- **Rerun:** A new script failed before the fix and passed after it, in one run each.
- **Cost:** After a failed replacement, the new controller runs until it is stopped or added.
- **Later:** The command could return before the copy ended; see [controller-replace-lag](controller-replace-lag.md).
