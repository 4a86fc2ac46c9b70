# former-archive-url (open): a cluster's own archive of 1.2.0 is refused

- **Found by:** A model tester of the fixes for 1.3.0.
- **Symptom:** All topics had left the URL before an archiver of 1.3.0 ran. When it was set again, archivers took it for another cluster's.
- **Cause:** Release 1.2.0 recorded no writer.
- **State:** `ArchiveRootTest.continuesItsOwnArchiveWithoutARecordOfItsWriter` is expected to fail. The archive of 1.2.0 has no cluster id, and the table forgets the URL and its histories when a topic leaves it. So the refusal, which loses nothing, stays. Accepting a URL with a topic id of this cluster would admit a drill, which has the same ids.
