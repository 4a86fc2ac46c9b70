# t22-2: a lower size limit trimmed nothing on full disks

- **Found by:** A model tester, on real processes.
- **Symptom:** `topic set-retention` announced a deletion of 113 MB, and appends still got `DISK_FULL`.
- **Cause:** Retention counts the bytes of the head, which was a spare without the log.
- **Fix and test:** See [t20-2](t20-2.md).
