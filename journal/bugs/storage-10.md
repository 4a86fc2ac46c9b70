# storage-10

- Found by: a model tester.
- Symptom: `node dump` exited 0 for damage at the end of a file.
- Cause: Only a later record revealed damage.
- Fix: It checks the remaining bytes, read errors and the index. A file without an index that is cut at a record, or zeroed from one on, is still not detected.
- Test: DumpCommandTest.
- Script: It passes.
- Cost: A partial last write also exits 1.
