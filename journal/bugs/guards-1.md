# guards-1

- Found by: a model tester.
- Symptom: A negative request id put the core thread of each member into an infinite loop.
- Cause: The id reached the client cache unchecked.
- Fix: `RequestRules` and `AppendPipeline` refuse it with `INVALID_ARGUMENT`. The simulator sends such requests.
- Test: ClientPortTest.refusesIdsOutsideTheirRange.
- Script: It passes.
- Cost: None.
