# range-reader-memory

- Found by: a model tester.
- Symptom: From reading: exhausted memory counted as a read error.
- Cause: Every failure of a read thread became an `IOException`.
- Fix: Errors are rethrown.
- Test: RangeReaderTest.reportsExhaustedMemoryAsError.
- Script: There is none.
- Cost: None known. Speed was not measured.
