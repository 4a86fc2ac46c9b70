# review-6

- Found by: a model tester.
- Symptom: A failed server did not exit while its standard error was blocked (also secure-7).
- Cause: The last write had no timeout.
- Fix: It has one of 1 s.
- Test: ServerProcessTest.exitsAfterAFailureWhileStandardErrorIsBlocked.
- Script: It passes.
- Cost: The error line can be lost.
