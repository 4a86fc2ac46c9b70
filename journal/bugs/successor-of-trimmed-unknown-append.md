# A delayed successor of a trimmed append committed after later appends
- **Id:** successor-of-trimmed-unknown-append
- **Found by:** A model developer, by reading. Two simulator scenarios then broke P7 in all of their 10 seeds. It was not shown on real processes.
- **Symptom:** Behind gateways, A and B end as `UNKNOWN`. A held attempt stores A, and A is trimmed before the client's resend, which gets `REQUEST_EXPIRED`. The client drops B, and a gateway that is still paused stores it after later appends. The same held for C if B was stored too, and not trimmed.
- **Cause:** For an explicit id, that refusal has two meanings: the append was stored, or its id is that of another, trimmed entry, which B must never pass. So the client cannot resend B. The head refused a successor of a trimmed append only after a lookup, which it skips for the latest id of a series, and only if its own replica had trimmed.
- **Fix:** The head compares the predecessor's offset with the chain table's trim offset, which a later head never has lower. The offset comes from the hints in memory, or else from a lookup. B can then no longer commit, so the client asks whether it has: if so it completes B's successors, and otherwise it drops them.
- **Test:** `GatewayOrderScenarioTest.refusesADelayedSuccessorOfATrimmedAppend` and `completesADelayedAppendWhosePredecessorIsNotTrimmed`, both seen to fail without the fix, and two tests in `AbandonedAppendTest`. They replace an expected failure that demanded the resend of B.
- **Cost:** In a trimmed log, one probe of the hint table for an append whose predecessor has just committed. Not measured. A new append that is pipelined behind the retry of an archived entry is sent twice.
- **Open:** If B was admitted before A's trim and is still uncommitted at the client's query, C is dropped although it can commit. `completesTheSuccessorOfAnUncommittedAppendBehindAnExpiredExplicitId` is the expected failure. The head could delay that answer, but a gateway may ask a follower, which does not know the head's open batch.
- **Limit, by reading:** If A's id was reused, and B repeats another entry that is not trimmed, C is stored without A.

## Rejected
- Resending B after any such refusal. Seeds 3196, 3691 and 3826 then broke P7 with a reused id.
- Resending B if A's id is above all that the stream has submitted. That misses random ids, and errs for the ids of an earlier process.
- Admitting an append only behind its client's last entry. Two processes of one client id would then refuse each other's pipelines.
- A digest of each trimmed entry in the client index. It needs a format.
