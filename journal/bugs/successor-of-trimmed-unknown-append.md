# successor-of-trimmed-unknown-append (open): a delayed successor can commit after later appends

- **Found by:** A model developer, by reading. It was not shown on real processes.
- **Symptom:** Behind gateways, A and B end as `UNKNOWN`. A held attempt stores A, and A is trimmed before the client's resend, which gets `REQUEST_EXPIRED`. The client drops B, and a gateway that is still paused can store it after later appends.
- **Cause:** For an explicit id, that refusal has two meanings: the append was stored, or its id is that of another, trimmed entry. In the second case B must never pass it.
- **Tried:** Resending B after any such refusal. Seeds 3196, 3691 and 3826 then broke P7 with a reused id. The simulator's client first got an exemption for that, which hid the violation; both are undone. The rule now applies only to automatic ids, which are never reused.
- **Extent, by reading:** `AppendAdmission` refuses B once a lookup finds A expired. It skips that lookup while A is the latest committed id of a series, so B passes only an append that is still uncommitted, or one with a lower id. A new head that has not trimmed A admits it too. Always looking up a committed predecessor would put a disk read into ordinary pipelines.
- **Left to try:** A digest of each trimmed entry in the client index would tell the cases apart, and needs a format.
- **Test:** `AbandonedAppendTest.completesTheSuccessorOfATrimmedEntryWithAnExplicitId` is expected to fail.
