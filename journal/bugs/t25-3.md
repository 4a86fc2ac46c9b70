# t25-3: a restarted disk queue reported a stored event as refused

- **Found by:** A model tester, on real processes.
- **Symptom:** An event was refused, resent and acknowledged. After a clean restart, the listener got only the refusal again. The fix of t21-3 caused it, and no release had it.
- **Cause:** A refusal was marked as saved before the listener ran, so each start had to report it again. Acknowledgements are marked afterwards, and are not repeated.
- **Fix:** The mark follows the listener, and a saved refusal is not reported again.
- **Test:** `DiskQueueTest.neitherSendsNorSavesARefusedEventAgainAfterARestart`. Seen to fail without the fix.
- **Rerun:** The script passes.
- **Cost:** None.
