# catalog-full-disk: Added nodes did not join while most disks were full

- **Found by:** a model as a lead, and reproduced by another on real processes.
- **Symptom:** Another program filled all three disks. Two added nodes got no replica, and the log accepted no append.
- **Cause:** A node joins once half of the others have synced a catalog that lists it, and that write needs a free block.
- **Fix:** The catalog has a `SpaceReserve` of 1 MiB, like the disk queue. It does not use that of the store, whose last step a restart needs.
- **Test:** `DiskCatalogFileTest.releasesReservedSpaceForFailedWrite` failed without the fix.
- **Rerun:** A new script failed before the fix and passed after it, in one run each.
- **Cost:** 1 MiB on each node.
- **Limit:** The reserve covers a catalog of up to 1 MiB, unless another program takes the released space first.
