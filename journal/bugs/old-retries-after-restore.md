# old-retries-after-restore: retries of archived random ids were slow when many waited

- **Found by:** a model tester. A device's 10 retries took 40 to 57 s on three busy cores, and 4 to 10 s once fewer devices competed. Every answer was right.
- **Cause:** The client index says that an id was used, but not at which offset. Random ids defeat the binary search, which ran to its end all the same. Each retry then scanned the objects for itself, four at a time.
- **Fix:** A step of a scan looks for all waiting requests of its log, and reads each page once. The binary search stops at an object with ids on both sides of the request.
- **Measured:** One search through 186 objects and 100 concurrent ones together read 2.5 times the bytes of the single one; by arithmetic, it was 101 times. The tester's run was not repeated.
- **Left:** One scan still takes four requests for each object after the entry. That cost is in docs/archive.md. Summaries would save requests, but have about the bytes of 16 objects' ids.
- **Test:** `ArchiveReaderTest.findsManyRandomRequestIdsInOneScan`.
