# t22-6: directories of 1.0.0 do not open on a file system without a free block (open)

- **Found by:** A model tester, on real processes.
- **Symptom:** `DiskQueue.open` and a node's start fail with "No space left on device". Nothing is lost: the nodes recovered everything once space was freed. Release 1.0.0 neither sends nor serves reads on such a disk.
- **Cause:** The conversion writes files, and 1.0.0 left no reserve. A queue needs its new `identity` and its topic bindings, and a node its converted ids.
- **Rejected, not built:** `identity` could be changed in place. The queue would then have to send without a stored binding, and after a restart could send the same events to a re-created topic. Or it would wait in silence, which is worse than the error.
- **Test:** `DiskQueueTest.opensFormat1WhileItsConversionCannotBeWritten`, an expected failure. The node's case has none.
