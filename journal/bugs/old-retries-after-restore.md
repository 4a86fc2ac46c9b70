# old-retries-after-restore (open): retries of archived random ids are slow

- **Found by:** a model tester. A device's 10 retries took 40 to 57 s on three busy cores, and 4 to 10 s once fewer devices competed. That was before the fix of the head moves that they caused. Every answer was right.
- **Cause:** The client index says that an id was used, but not at which offset. Random ids defeat the binary search, so each retry scans the objects from the newest, and a client's retries run one after the other.
- **Fix, not built:** One scan for each log that looks for all waiting ids in each object. The summaries could also narrow a search to the 16 objects or so whose exact ids include the request.
