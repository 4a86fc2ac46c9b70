# regression-3

- Found by: a model tester.
- Symptom: After a restart without a free byte, reads stop and status omits the cause.
- Cause: A store under 32 MiB had no reserve.
- Fix: **Partly open.** A store with entries now reserves at least 16 MiB, but only at its next file check, within 10 s. Status is unchanged.
- Test: DiskSpaceTest, with an expected failure for the open part.
- Script: It still fails, probably because it fills the disks before that check.
- Cost: 16 MiB of disk space.
