# t37-1: A crash in the first start after release 1.0.0 can require an adoption (open)

- **Found by:** a model tester.
- **Symptom:** All processes were killed when one of three nodes had stored its first catalog. Every log then waited for an adoption. Nothing was lost.
- **Cause:** Once any node has a catalog, `NodeObservations` counts a node without one as having lost it.
- **Not tried:** Recording in the table which nodes have had a catalog. That changes its format, and the first start after 1.0.0 is at cluster version 3, which may write no new field.
- **Rejected:** Requiring no catalogs while a table that stems from 1.0.0 is not finalized. That state can last for years, and most catalogs could then be lost unnoticed. The adoption loses nothing.
- **Rejected, by reading:** Requiring none while the catalog is unchanged since 1.0.0. The end of the first halt already changes it, before any node can store one.
- **Test:** `RestoreTest.resumesIfOnlyOneNodeHasStoredItsFirstCatalog` is expected to fail. It models the nodes of that release, but not its table.
