# queue-damaged-files: refused events of a disk queue stayed as `.damaged` files

- **Found by:** A model, as a lead. Reproduced in a process with a file size limit.
- **Symptom:** Each write that failed part-way, as on a full disk, left a file that nothing deletes.
- **Cause:** The next process cannot tell a partial record from a corrupt one, so it keeps both.
- **Fix:** The writer truncates the partial record. It was neither confirmed nor sent, so its position can be used again. Corruption, and a crash during a write, still leave one file each, which may be the only copy of a confirmed event.
- **Test:** `FailedWriteTest`, seen to fail without the fix.
- **Cost:** None known.
