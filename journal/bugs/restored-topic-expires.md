# A restored topic expired as it started

- **Found by:** a model tester (archive-7 of 1.2.0).
- **Symptom:** A `compact,delete` topic had 1 of 20 keys 15 s after `archive resume`.
- **Cause:** The restore copied the active age limit, and a new cluster has recorded no stop.
- **Fix:** The command sends the time of the newest restored entry, and `ArchiveRestore` applies the rule of any stop to it. Suspending always was rejected: without a time, the suspension lasts as long as the limit, in which the disks can fill.
- **Test:** `ArchiveRestoreControlTest.suspendsAnAgeLimitOnlyAfterALongStop`.
- **Cost:** A cluster that was idle before its loss gets a suspension too.
