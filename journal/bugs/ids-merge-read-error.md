# ids-merge-read-error: an unreadable `ids` run blocked merges

- **Found by:** A model, as a lead. Reproduced on the real store over a simulated disk, not on processes.
- **Symptom:** While both copies of one run failed to read, each checkpoint added a run: 21 after 20 checkpoints.
- **Cause:** The merge was repeated without end, and each size has one merge at a time.
- **Fix:** The merge ends. The run is kept and omitted from merges, and a rewrite of it alone is tried every 256 s.
- **Test:** `UnreadableDataTest.mergesOtherClientRunsWhileOneIsUnreadable`, seen to fail without the fix.
- **Cost:** None known.
