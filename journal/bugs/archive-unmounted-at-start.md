# archive-unmounted-at-start (partly open): a new archive was created below a mount point

- **Found by:** A model developer, as the limit of [the archive's marker](../archive-identity.md).
- **Symptom:** An archiver created the archive of a new URL on the root file system while the volume was not mounted. The nodes trim against such an archive, which the next mount hides.
- **Cause:** A new archive has no marker yet, so its empty directory shows nothing.
- **Fix:** The archiver creates no archive below an entry of `/etc/fstab` that is not mounted, which is the check of `data-dir` (`MountTables`).
- **Open:** Nothing shows a volume that is mounted by other means. Remembering former URLs was rejected: `none` and then the same URL is the documented way to start a new archive there.
- **No further fix exists:** In one run the empty directory is meant to hold the archive, and in the other a volume will be mounted on it later. The commands and the file system are equal until then, and the first run must create the archive. The objects stay below the mount point, and a location without its archive stops further trims.
- **Test:** `DirectoryObjectStoreTest.createsNoArchiveBelowAnUnmountedEntryOfTheFileSystemTable`. `ArchiveRootTest.createsNoArchiveBelowAMountPointWhenItsUrlIsSetAgain` is expected to fail.
- **Cost:** None.
