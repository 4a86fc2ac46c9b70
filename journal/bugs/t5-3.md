# t5-3: steady, slow HTTP readers were closed as stalled

- **Found by:** A model tester, on real processes. It broke the fix of user-6.
- **Symptom:** 64 readers of 40 kB/s completed no page in 80 s.
- **Cause:** Progress was sampled in Netty's buffer, which moves only once the socket has sent 256 KiB.
- **Fix:** The kernel's time of the last sent data counts too.
- **Test:** `OutputBudgetTest.keepsAReaderWhoseProgressOnlyTheKernelSees`. Seen to fail without the fix.
- **Rerun:** The script passes: 60 pages complete, and none is truncated.
- **Cost:** One system call a second for each blocked connection. Slow readers keep their memory, so others get 503.
