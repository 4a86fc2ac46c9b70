# t15-3: a security file larger than the heap ended nodes and controllers

- **Found by:** A model tester, on real processes.
- **Symptom:** After a file of 400 MB replaced `member.crt`, processes with heaps of 256 MiB exited with status 3.
- **Cause:** The reload caught `OutOfMemoryError`, but servers run with `ExitOnOutOfMemoryError`.
- **Fix:** `SecurityFileReader` limits the bytes and lines of every security file, for clients too.
- **Test:** `CredentialTest.refusesLargeFilesBeforeTheyFillTheHeap`, seen to fail without the fix.
- **Rerun:** The script passes, also with a file just below the limit.
- **Cost:** With a heap of 1 GiB, a revocation file has at most 64 MiB and about a million lines. A process does not start with a larger one.
