# queue-copy-on-write: a disk queue waited on a full copy-on-write file system (partly open)

- **Found by:** A model, from reading. A model developer reproduced it on real processes, with a mock that fails an overwrite on a tmpfs without a free block. No real copy-on-write file system was used.
- **Symptom:** After 136 undeliverable events, none of 5,648 later events was sent.
- **Cause:** Copies of undeliverable events used up the reserve. The next refusal's mark could not be written, and its log must wait for that.
- **Fix:** `QueueReserve` has a second file, `send-reserve`, which is whole before any copy starts. Marks and other small writes may release it.
- **Test:** `FullDiskTest.keepsSpaceForOverwritesAfterCopiesHaveUsedTheReserve`. Seen to fail without that file.
- **Rerun:** All 5,537 events are acknowledged, and all 401 undeliverable ones are listed.
- **Cost:** 128 KiB more for each queue.
- **Open:** A snapshot or another process can keep the space of both files. Then nothing can record a refusal. If the queue sent the next event anyway, a restart would find the same directory as without the refusal, and could append the refused event after its successor ([t21-3](t21-3.md)). So that log waits, and loses nothing. `sendsLaterEventWhileNoMarkCanBeWritten` is the expected failure.
