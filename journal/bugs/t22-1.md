# t22-1: appends that filled all disks made older entries unreadable

- **Found by:** A model tester, on real processes.
- **Symptom:** Six of six reads failed, although three intact copies ran. This is t20-2, found independently on disks that really filled.
- **Cause:** Spares without space for the log replaced every full member.
- **Fix and test:** See [t20-2](t20-2.md).
