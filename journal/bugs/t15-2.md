# t15-2: a head with outdated keys fails every checkpoint save

- **Found by:** A model tester, on real processes.
- **Symptom:** Each save failed with the final `UNAUTHENTICATED`, and the head never handed over.
- **Cause:** A `Query` whose only target is the head took one rejection as confirmed, and reported nothing.
- **Fix:** Such a query asks the other members and reports the head, with the code of `AppendStream`. That covers groups, `connectToHead` and a stream's queries of its head.
- **Test:** `RejectedCredentialTest.reportsTheHeadThatRejectsTheSenderOfAGroup`, seen to fail without the fix, and `failsAGroupWhoseSenderEveryMemberRejects`.
- **Rerun:** The script passes.
- **Cost:** A final rejection takes a handshake with each member.
