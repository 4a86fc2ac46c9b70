# `controller replace` stopped after 4.5 s, whatever `--timeout` said

- **Id:** find 1 of the core tester of 1.2.0. **Found by:** a model tester.
- **Symptom:** a controller that started 5 s late "does not answer". A copy of more than 4.5 s deposed the leader at each retry.
- **Cause:** `AdminRelay` limited every request's deadline to 5 s, and `ControllerReplacement` derives its timeouts from that deadline. It also limited the copy to 30 s.
- **Fix:** a replacement keeps the command's deadline, and the copy may use all of it.
- **Test:** `ControllerRepairIT.replacesLostController` with a late start.
- **Cost:** a replacement can take effect until the command's timeout, also after the command was interrupted.
