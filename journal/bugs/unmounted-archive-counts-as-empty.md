# An unmounted archive counted as empty

- **Found by:** a model tester (archive-2, assumptions-3 and archive-12 of 1.2.0).
- **Symptom:** An adoption gave up 50 of 100 archived entries while the directory was absent. After a restart of the controllers, an archiver wrote below the mount point, and the nodes trimmed.
- **Cause:** The directory store took ENOENT for "no object", and created its root. The search for an end also skipped a history whose document was damaged.
- **Fix:** `MarkedObjectStore` requires the root's marker around each write, listing and absent object. Only a URL that the controllers know as new gets one ([archive-identity](../archive-identity.md)). The search waits if an unreadable history has later entries, and an I/O error no longer hides a directory from a listing.
- **Test:** `DirectoryObjectStoreTest.failsWhileItsVolumeIsUnmounted`, `ArchiveRootTest`, `ArchiveControlTest.showsAUrlAsNewOnlyUntilItsFirstReport`.
- **Cost:** Two reads of the marker for each such operation in a directory, and at most one request in 5 s in S3. A log that is adopted before its archive's first upload waits for `set-archive none`.
