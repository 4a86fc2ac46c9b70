# retention-unknown-size: a preview of a size limit reported that nothing is deleted

- **Found by:** a model, from reading.
- **Symptom:** With all members down and a new controller leader, `topic set-retention --retention-size` printed "About 0 of its 1392 entries (0 B)".
- **Cause:** The estimate took the size 0 in the status for the log's size.
- **Fix:** It says that the amount is unknown if a log has no serving member.
- **Test:** `ControllerRepairIT.previewsUnknownAmountIfNewLeaderHasNoReportOfLogSize`, on real processes, failed without the fix.
- **Cost:** None.
