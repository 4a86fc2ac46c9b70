# halt-messages: `/ready` and the preview of a deletion misled the operator

- **Found by:** model testers.
- **Symptom:** During a halt, a node's `/ready` blamed lost contact with the controllers. `topic delete` previewed 0 entries for a log whose member was cut off.
- **Cause:** The node ignored the leader's `Halted`. The preview stated the last recorded commit offset as exact.
- **Fix:** `/ready` names the halt. The preview says that there may be more, if no member of a log polls.
- **Test:** `ControlPlaneScenarioTest.namesHaltInWaitReasonOfNode` and `RecoveryTest.previewsUnknownEntryCountOfTopicWhoseMembersAreCutOff` failed without the fix.
- **Rerun:** On real processes, `/ready` answered 503 with "the controller leader has stopped deciding" after the controller had lost its disk. The preview added "It may have more" only once the sole member was killed.
- **Cost:** None.
