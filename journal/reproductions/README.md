# Reproductions that no longer reached their check

Of the 188 scripts that reproduce earlier finds on real processes, 27 failed in their set-up on 1.1.0, so they proved nothing. `adaptations.patch` changes copies of them.
Two models that had not written the changes read them, and their objections are fixed or stand in the table. Each result is one run on commit 4cc3071b, on a loaded machine.

| Scripts | Adaptation | Result |
| --- | --- | --- |
| operator-4 (five) | After the refused re-creation, the nodes learn only the deletion and are cut off again | Hold |
| operator-2, operator-8, storage-3, storage-4, history-1 (two), K10, leads-4, K20 (two), K8, kafka-10 | They run the commands that status or a preview advises. K20 thereby accepts a refusal that names a command | Hold |
| K1 (two) | They no longer delete a file that does not exist | Hold, but reach only the halt. A variant for a log's own wait failed in its set-up |
| operator-5 | A real outage of 17 minutes, because elections no longer raise the epoch that far | Holds |
| leads-9 | The controller keeps running, so no cold start is tested. The head on the fast clock may wait | Holds |
| K23 (two) | No write reads any more, so the fault hits a read, and all entries are compared. That is weaker | Hold |
| raft-9 | The zeros hit the rewritten segment | Holds |
| kafka-3 | None. It showed a real loss: default nodes dropped all records with `acks=0` | Holds since the fix |
| user-5 | None | Held three times. Its set-up timed out once, at a load average of 180 |
| operator-9 | The gap after an accepted loss has removed its trigger | Proves nothing |
| leads-7 | The last refusal may be fatal | Holds |

The first versions of leads-9 and operator-5 passed without reaching their triggers. Both now check that precondition.

## The other scripts

153 scripts belong to other finds. They ran in the order of their rank, on two loaded cores, the first 44 that hold on `5cd4d0b2` and the rest on `4c5208e0`.
**116 hold, 5 prove nothing, and 32 were not reached.** Scripts that failed in their set-up were run again after an adaptation, or with more processor time.
So was one that failed its check, `restarted_controller_never_catches_up.py`, whose controllers were not ready within 45 s while the host took half of the processor time. It held in its second run.

The adaptations are not in the patch, and had no second reader: a chain of one gets `--min-chain-length 1`, a read continues after a gap, and status comes from the command line while a proxy blocks a node's own peer address.

| Proves nothing | Cause |
| --- | --- |
| client-5 with a client of 1.0.0 | That client is now refused. |
| regression-3 | Its sole member waits for `log resume` after the crash, as documented. The chain of three served all reads. |
| leads-10 | It expects offset 50, but the re-created topic starts at 1,000,000,000. By its log, the load returned the saved position. |
| K12, kafka-4 | Their set-up timed out, at a trim and at kafkajs's first acknowledgement. Probably they need the start offset and `awaits-sends`; that was not tried. |
