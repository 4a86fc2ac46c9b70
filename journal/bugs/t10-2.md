# t10-2: members were removed in turn on slow links (also the rest of replication-3)

- **Found by:** A model tester.
- **Symptom:** One append of 448 kB a second, on links of 8 Mbit/s, caused 22 epochs in 45 s. Larger ones did not commit.
- **Cause:** Probes wait behind batches, and only frames above 512 KiB, at 256 KiB/s or more, counted as progress. A follower's repeated request also made its source send
  again what was still arriving, and a copy gave up any reply after 16 s.
- **Fix:** A receiver measures its waits for the rest of any frame (`IncomingTransfer`). The grace grows with them, so it stays near 0 on a fast link. Progress counts without a limit
  only if no single node explains the saturated links (`SaturatedLinks`); otherwise for 3 s, so that one slow link stops no other log for longer. A source repeats records only after its follower has
  seen a gap. A fetch waits while bytes arrive. A connection of their own would not have helped probes, which share the interface's queue.
- **Test:** `SlowLinkScenarioTest`, `FrameProgressTest`.
- **Rerun:** Four nodes with HTB on what each receives, two logs, one run of 40 s each, on a loaded machine. The second log gets small appends.

  | Load on the first log | Epochs of both logs | Acknowledged groups | Longest wait of the second log, s |
  | --- | --- | --- | --- |
  | 448 kB a second, 8 Mbit/s | 18 to 0 | 15 to 38 | 2.8 to 0.1 |
  | 64 senders of 4 kB, 8 Mbit/s | 13 to 2 | 8,556 to 8,476 | 2.2 to 0.5 |
  | 4 senders of 200 kB, 25 Mbit/s | 17 to 2 | 558 to 494 | 3.2 to 0.9 |
  | 4 senders of 200 kB, one member at 8 Mbit/s | 2 to 2 | 5,642 to 4,219 | 0.1 to 0.1 |
  | One group of 1 MB, 1 Mbit/s | 8 to 8 | 0 to 1 | 0.5 to 17 |
  | One group of 8 MB, 8 Mbit/s | 12 to 5 | 0 to 0 | 14 to 26 |

  The script of replication-3 passes.
- **Cost:** A pause during a slow transfer is detected up to 200 ms later. A member whose link cannot carry batches above 32 KiB is removed after 3 s instead of at once, and stays if
  they use less than half of the link. A network that is slow as a whole costs a few epochs until that is known.
- **Open:** On such a network, an append of another log still waits for the batches before it on the link. That needs interleaved fragments with flow control, which was not attempted.
  `SlowLinkScenarioTest.servesOtherLogsDuringALargeAppendIfAllLinksAreSlow` is expected to fail.
