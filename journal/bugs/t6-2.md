# t6-2: A controller was never refilled over a slow link

- **Found by:** a model tester.
- **Symptom:** Behind a link of 3 Mbit/s with a queue of 100 ms, an empty controller had no entry of a 2.5 MB log after 60 s and
  17 connections.
- **Cause:** The backlog was one request. A status query behind it missed its deadline, and the new channel started again. Plain
  TCP on that link took over 3 s for bursts of 64 and 128 KiB, and 0.09 s for 32 KiB.
- **Fix:** A backlog goes in requests of 32 KB, one at a time. A flow-control window of 128 KiB bounds the bytes ahead of a query.
  The window with pipelined requests of 128 KiB did not pass the script. A snapshot is still one request of up to 16 MiB that must
  arrive in 24 s, and it was not run on a link that drops bursts.
- **Test:** Both cases of `LivenessTest.refillsFollowerOverSlowLink` (entries, snapshot) failed without the fix.
- **Rerun:** Its script passed in one run, with no dropped packet.
- **Cost:** A follower catches up by 32 KB for each round trip and sync. A snapshot or a large entry moves at most 128 KiB in a
  round trip.

A status query during a snapshot also rewound the follower afterwards. Such a rewind is now dropped, which took the snapshot case
of the test from 20 s to 15 s; no test fails without that.
