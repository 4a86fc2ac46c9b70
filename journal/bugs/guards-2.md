# guards-2

Found by a model tester. Compaction held 1,000 values of any size, and exhausted each head's heap.

**Fix:** The copier holds one page. `readAllRegisters` is still unbounded.

**Test:** None. No test was run without the fix. The reproduction script passed in one run on real processes.
