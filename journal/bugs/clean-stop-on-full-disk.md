# A clean stop on a full disk counted as a crash (storage-3 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A node that was stopped while another program had filled its disk could not write `shutdown`. Its sole-member logs then waited for an operator.
- **Cause:** That write bypassed both reserves.
- **Fix:** After a failed write, `ShutdownFile` shortens `space-reserve`, or else `catalog-reserve`, and repeats it. The rest stays for the next start.
- **Test:** `ShutdownFileTest` shows the release after a failure. Only the tester's script has a full file system.
- **Cost:** None.
