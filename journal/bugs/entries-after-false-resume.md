# entries-after-false-resume (open): a returning member deletes its last entries after a false `log resume`

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** After a rollback to snapshots and `log resume --all`, the intact member returned with ten acknowledged entries of the same epoch, and truncated them. Had it run 4 s longer, it would have been `DIVERGED`.
- **Cause:** Its stored commit offset lags, so it equals a head with an uncommitted suffix after an ordinary power loss.
- **State:** No test. Marking every such replica as diverged would cost a full copy after each `log resume`. Keeping the suffix for `node dump`, as after a lost end, is left to try.
