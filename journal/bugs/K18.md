# K18

- Found by: a model developer, and reproduced by a model tester.
- Symptom: A wrong read at a start cut logs for good.
- Cause: One read decided that bytes were invalid.
- Fix: Invalid bytes are read up to 16 times, without the page cache. A disk that fails all of them is indistinguishable from a damaged or old one.
- Test: UnreadableDataTest.recoversAllEntriesDespiteWrongReads.
- Script: All three variants pass.
- Cost: 15 more reads for each damaged record.
