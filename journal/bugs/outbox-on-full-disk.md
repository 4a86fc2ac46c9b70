# A Python outbox that had filled its file system never drained

- **Id:** clients-5
- **Found by:** A model tester of 1.2.0.
- **Symptom:** 994 of 9,306 events arrived, and the outbox repeated one batch for ever.
- **Cause:** Deleting the acknowledged rows had to extend the WAL.
- **Fix:** The rollback journal is persistent, and is extended to 4 MiB at the open, which holds the pages of the largest batch. Deletions commit before the marks of undeliverable events, which may need a freed page.
- **Test:** `test_deletes_a_batch_without_growing_its_files`.
- **Rerun:** `outbox_on_full_disk_never_drains.py` holds.
- **Cost:** 4 MiB of disk. A copy-on-write file system still needs free blocks. An outbox of 1.2.0 on a full disk opens only once there is space to convert its WAL.
