# K23

- Found by: a model developer, and reproduced by a model tester.
- Symptom: A read error in a write ended the node, and a wrong read overwrote an acknowledged entry.
- Cause: A reopened file read its last page again.
- Fix: A file with a partial page stays open, and a write never reads.
- Test: DiskDirectoryTest.appendsWithoutReadingLastPageAfterUseOfManyFiles.
- Script: Its set-up requires the stream file to be closed, which no longer happens.
- Cost: None known. Speed was not measured.
