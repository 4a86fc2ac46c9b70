# t10-2 (open)

- Found by: a model tester.
- Symptom: One append of 448 kB a second, on links of 8 Mbit/s, caused 22 epochs in 45 s. The appends committed.
- Cause: Probes wait behind the batch, and only frames above 512 KiB report their progress; see replication-3.
- Why it stays: Ordinary batches have up to 256 KiB. From reading, a lower limit would delay every failover under load, and keep a member with one slow link for ever. Probes need a connection of their own, and that was not tried.
- Test: SlowLinkScenarioTest.keepsItsMembersDuringAppendBelowTheLargeFrameSize is expected to fail.
