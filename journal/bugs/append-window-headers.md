# append-window-headers: `append` timed out with large headers on a slow link

- **Found by:** A model, as a lead. A model developer reproduced it on real processes.
- **Symptom:** At 600 kbit/s, 40 short lines with a header of 60,000 bytes ended with an unknown outcome after 17.
- **Cause:** The window counted only the lines.
- **Fix:** It counts the whole entry.
- **Test:** `LineAppenderTest.countsKeyBytesInItsWindow`. Seen to fail without the fix.
- **Rerun:** All 40 are acknowledged.
- **Cost:** None.
