# catalog-read-error: A read error counted as an absent catalog

- **Found by:** a model reviewer.
- **Symptom:** From reading: the node could confirm a stale table, and then overwrite the newer catalog.
- **Cause:** `DiskCatalogFile` returned no content after any error.
- **Fix:** Only an absent file is empty. Any other error fails the start.
- **Test:** `DiskCatalogFileTest.distinguishesReadErrorFromAbsentFile` failed without the fix.
- **Rerun:** It has no script.
- **Cost:** A node with an unreadable catalog starts only after that file is deleted.
