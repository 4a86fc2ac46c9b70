# upgrade-1: an adoption reused offsets after the members' disks had been replaced

- **Found by:** a model tester, on real processes.
- **Symptom:** All members registered empty disks or were removed, and then the controllers lost theirs. The adoption resumed from a former member without a gap.
- **Cause:** It counted only the disks that differed from the newest catalog, which already had the new ones.
- **Fix:** The catalog lists, by log and epoch, the replaced or removed disks that a recovery still needs (`Catalog.LostDisks`, cluster version 5). An entry stops counting once a replica has a later marker, so it needs no expiry and no further write. At any version, replicas that are missing from the chain length count as lost.
- **Same kind:** A tester showed that three running members of a chain of four, during a move, counted as the whole chain. Reports now carry the number of members. Below version 5, running members rule out no gap.
- **Test:** `ReplacedDiskAdoptionTest`.
- **Cost:** A log with fewer replicas than its chain length can get a gap that it did not need.
