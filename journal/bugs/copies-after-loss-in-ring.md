# Copies after a lost node delayed its neighbours' logs

- **Found by:** a run of 1,000,000 appends/s on 88 separate machines, at `5fd5f5d8`.
- **Symptom:** 2 s after a crash, three neighbours in the ring started over 20 copies of 75 MB. Their processes went from 1.5 to 3.7 cores with idle disks, and 35 logs waited up to 4.5 s.
- **Cause:** The ring gave all repairs of one chain to one node. What made the copies so expensive was not traced. The suspects are simultaneous imports of client indexes, and lookups on copied replicas, which have no complete filter.
- **Change:** A node of the ring takes at most two repairs at a time, and passes further ones to its successor ([copysets.md](../copysets.md#a-crash-on-separate-machines)).
- **Test:** `CopysetTest.spreadsTheRepairsOfALostNodeOverTheNearestSuccessors` covers the placement. No test reproduces the wait, because the simulator has no cost for an import.
- **Open:** The change was not run on separate machines, and the same four neighbours still serve all copies.
