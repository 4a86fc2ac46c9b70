# t26-2: A flipped bit in the length of a Raft entry counted as a torn write

- **Found by:** a model tester, in the fix of [t20-1](t20-1.md).
- **Symptom:** A sole controller started without an acknowledged command of its last second.
- **Cause:** The wrong length reached into the preallocated zeros, which counted as a lost sector.
- **Fix:** A zeroed sector counts only if data follows it.
- **Test:** `DamagedDirectoryTest.reportsDamagedLengthThatReachesIntoPreallocatedZeros` failed without the fix.
- **Rerun:** Its script passed in one run.
- **Cost:** None.
