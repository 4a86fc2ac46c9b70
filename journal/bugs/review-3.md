# review-3

- Found by: a model tester.
- Symptom: Subscribers that stopped reading ended a node.
- Cause: Each client loop kept 48 MiB of unread responses.
- Fix: The loops share a limit of a quarter of the heap size.
- Test: ClientLoopTest.closesClientAboveTheShareOfItsLoopWhileOtherLoopsUseTheNodeLimit.
- Script: It passes.
- Cost: Such clients are closed earlier.
