# t29-3: A reboot of over 60 s still left the cluster time pending

- **Found by:** a model tester, in the fix of [t28-2](t28-2.md).
- **Symptom:** With one fast clock of two, no log admitted appends for 70 s after the other host had rebooted in 65 s.
- **Cause, fix and cost:** Those of [t29-2](t29-2.md).
- **Test:** The fast clock's long reboot in `ClusterTimeTest.followsRecordedTimeAfterFailoverIfNoHostIsSteady` failed without the fix.
- **Rerun:** Its script passed in one run.
