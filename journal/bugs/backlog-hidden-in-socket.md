# Readers starved a chain whose backlog fitted into its socket

- **Found by:** a model developer, in the simulator.
- **Symptom:** Beside four late readers on an uplink of twice the log's rate, appends were 1.9 s late after 3 s, and growing.
- **Cause:** Readers yielded only while a chain link was unwritable. That takes 576 KiB, and the head's window had shrunk to 512 KiB.
- **Fix:** `BacklogTimer` includes the kernel's unsent bytes, and counts from 256 KiB.
- **Test:** `LateReaderScenarioTest.lateReadersLeaveTheBandwidthToAChainWhoseWindowFitsIntoTheSocket` failed without the fix. `BacklogTimerTest` covers a real socket.
