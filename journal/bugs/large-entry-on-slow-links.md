# t10-2 (partly open): members were removed in turn on slow links

- **Found by:** A model tester.
- **Symptom:** One append of 448 kB a second, on links of 8 Mbit/s, caused 22 epochs in 45 s. Larger ones did not commit.
- **Cause:** Probes wait behind batches, and only frames above 512 KiB, at 256 KiB/s or more, counted as progress. A follower's repeated request also made its source send
  again what was still arriving, and a copy gave up any reply after 16 s.
- **Fix:** A receiver measures its waits for the rest of any frame (`IncomingTransfer`). The grace grows with them, so it stays near 0 on a fast link. Batches from 32 to 512 KiB
  count until the link has been busy for 3 s longer than idle. A source repeats records only after its follower has seen a gap. A fetch waits while bytes arrive.
- **Test:** `SlowLinkScenarioTest`, `FrameProgressTest`. The tests of the resend and of the copy were each seen to fail without its part of the fix.
- **Rerun:** With HTB at 8 Mbit/s on four nodes and 448 kB a second for 40 s, epochs fell from 18 to 0, and acknowledged groups rose from 15 to 38, in one run each.
- **Cost:** A pause during a slow transfer is detected up to 200 ms later. A member whose link cannot carry batches above 32 KiB is removed after 3 s instead of at once, and stays if
  they use less than half of the link.
- **Second fix:** [The failure policy](../failure-policy.md): progress counts at any rate, a log backs off removals that gain nothing, and large batches have their own connection.
  The three tests in `SlowLinkScenarioTest` that were expected to fail now pass. It was not run on real slow links.
- **Open:** If all links carry 100 KB/s, an entry of 1 MB still causes several epochs before the backoff holds. The first removal comes 250 ms into the transfer:
  each packet takes 80 ms there, so the sender is silent before any receiver has measured the link. `keepsItsMembersDuringALargeAppendIfAllLinksAreBelowTheMinimumRate` is the marked test.
- **Failed attempt:** Nodes exchanged their saturated links. If those had no node in common, all progress counted, and otherwise none after 3 s. On saturated links of 25 Mbit/s, epochs fell from 17 to 2 in 40 s,
  and 1 MB committed at 1 Mbit/s. But saturation does not show that other links are slow too, so slow members stayed; see t18-2. It was undone. Interleaving the logs' frames was not attempted.
- **Second failed attempt:** It aimed at batches below 256 KiB/s, with evidence that one slow member cannot produce. If an epoch change had discarded a batch, and its offset was still uncommitted 3 s later,
  the member counted progress at any rate. On 3 to 5 real nodes at 0.8 or 1 Mbit/s, 1 MB committed within 100 s in 6 of 8 runs, both with and without it. The scenario test still failed in 10 of 10 seeds.
  In its trace, each epoch queues another copy of the batch, so all links are blocked before the first copy arrives. A fix must also withdraw queued frames, which needs batches that are sent in parts.
- **Third fix:** The entry committed within the test's two minutes only by chance. The trace showed that the epochs end after 5 s, and that the head's uplink then carries up to eight copies.
  The tail's marker waits behind the batch, so the tail answers no learner, and all learners turn to the head. A member with a successor now sends a large batch to learners only once it has committed.
  `sendsUncommittedLargeBatchFromAHeadOnlyToItsSuccessor` tests that.
- **Third failed attempt:** A new epoch's first large batch waited while the connection's backlog drained, so that it would not add a copy. One stale copy on each link remains, and the learners' copies were the larger part. It was undone.

| Variant | Seeds | Simulated seconds until the acknowledgement | Not within 120 s |
| --- | --- | --- | --- |
| Before | 40 | 28 to 111 | 1 |
| Waiting for the backlog | 40 | 28 to 113 | 3 |
| **Learners wait for the commit** | 100 | 28 to 59 | 0 |
| Both | 40 | 28 to 55 | 0 |

Two hops alone need 21 s. The rest is the copies of the ended epochs, which only batches in parts could withdraw.
