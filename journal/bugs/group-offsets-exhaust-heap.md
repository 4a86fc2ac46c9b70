# Many groups on many logs exhausted their coordinator's heap

- **Found by:** A model tester, with 1,500 groups on 256 logs behind a gateway of 256 MiB.
- **Cause:** A loaded group keeps about 1 KiB for each log whose offset it has fetched or committed. The coordinator's limit counted only the membership.
- **Fix:** Beyond an eighth of the heap, groups lose that state for their logs without an unfinished commit. The next commit reads its checkpoint and proves the coordinator's role, as the first commit to any log does. Counting the state toward the limit would have refused running groups.
- **Safety, by reading:** A writer with a last seen checkpoint relies on the register's compare-and-set. One without runs `proveRole` between its read and its write (`CheckpointWriter.readAndWrite`), so a former coordinator fails either way.
- **Test:** `KafkaGroupMemoryIT`, whose gateway closed the connection without the fix.
- **Cost:** A group beyond the limit pays a read and a write of its membership for its commits, also for unchanged ones.
