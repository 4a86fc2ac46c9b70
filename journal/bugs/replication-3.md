# replication-3

- Found by: a model tester.
- Symptom: One append of 8 MiB on links of 25 Mbit/s never committed, and caused about one epoch a second.
- Cause: Probes waited behind the batch, so both ends reported a failure, and each epoch started the transfer again.
- Fix: The receiver of a frame above 512 KiB reports its progress (`LargeFrames`). At 256 KiB/s or more, that explains late probes and up to 2 minutes without a commit.
- Test: SlowLinkScenarioTest.keepsItsMembersDuringOneLargeAppend, FrameProgressTest.
- Script: It passes.
- Cost: A pause during such a frame is detected 50 to 200 ms later. One slow link above that rate no longer removes its member while it carries such frames. Other appends on the link wait for the frame. Below that rate the members are still removed in turn. Both runs of the script had one new epoch, and took 6 and 11 s.
- Follow-up: t10-2 extends this to smaller batches, and lists what stays open.
