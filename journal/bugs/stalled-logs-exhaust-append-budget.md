# Logs that could not commit stopped all other logs of their heads (limits-2 of 1.2.0)

- **Found by:** a model tester.
- **Symptom:** A node lost power while entries of 1 MB arrived for many logs with `min_chain_length` 3. Logs of another topic, which still had enough members, acknowledged nothing.
- **Cause:** Each blocked log admitted one large append from the reserve before its lease ended, and kept it. That filled the node's limit and the reserve for good.
- **Fix:** A log is stalled while a member is `FAILED` or nothing has committed for 1 s. The other logs do not count its uncommitted bytes, up to the size of the limit and the reserve,
  and a stalled log cannot use that room. In the queue of held appends, which had the same fault for large appends, a stalled log gets no reserve, and its appends are refused with `OVERLOADED` once the queue is full.
- **Rejected:** An allowance for small appends, which would still have stopped every append above 64 KiB. Not charging stalled logs at all, which leaves the memory unbounded, because the store keeps all uncommitted batches.
- **Test:** `ManyLogsScenarioTest.acknowledgesLargeAppendsWhileLogsThatCannotCommitFillTheHeadsBudget`, and two tests of `AppendBudgetTest`.
- **Cost:** A head can hold twice as many uncommitted bytes, at most 3/64 of the heap more. A second fault that stalls other logs with large appends, while the first lasts, can still fill that.
