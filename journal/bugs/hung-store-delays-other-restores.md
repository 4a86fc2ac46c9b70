# A store that drops packets blocks the restore from another archive (open)

- **Id:** tlast-2
- **Found by:** a model tester, on real processes, in 2 of 2 runs.
- **Symptom:** Logs of a healthy directory archive accepted no append for 70 s, until the S3 store of other logs returned. With refused connections they waited 3 s.
- **Cause, by reading:** `ArchiveReader.epochSearches` has four slots and one queue for all URLs. The reader's other caches are shared in the same way.
- **State:** No fix was tried, and it has no test.
