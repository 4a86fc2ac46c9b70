# t37-3: a full disk queue of an earlier release stays full (open)

- **Found by:** A model tester, on real processes.
- **Symptom:** One event in 200 was undeliverable. The others were sent, but 8.4 MB stayed for 42 kB, and new events failed.
- **Cause:** Such a queue has no reserve, and the rewrite of a segment needs free blocks.
- **Open:** No fix was tried. It is a case of [t25-2](queue-old-segments.md), and has no test of its own.
