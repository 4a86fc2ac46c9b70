package io.chainlog.replication.node;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.TableStamp;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.replication.CatalogFile;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the node's stored {@link Catalog} current. A lost one costs nothing while another node has
 * one.
 */
final class CatalogKeeper {
  private final CatalogFile file;
  private final long storageId;
  private @Nullable Catalog catalog;
  private TableStamp stamp = TableStamp.NONE;

  CatalogKeeper(CatalogFile file, long storageId) {
    this.file = file;
    this.storageId = storageId;
    CatalogRecord.Stored stored = CatalogRecord.decodeRecord(file.getInitialContent());
    if (stored != null && stored.storageId() == storageId) {
      catalog = stored.catalog();
      stamp = stored.stamp();
    }
  }

  /** Follows an update that the table has applied. Only a new catalog or leader causes a write. */
  void recordUpdate(TableUpdate update) {
    Catalog next = update.catalog() != null ? update.catalog() : catalog;
    if (next == null) {
      return;
    }
    if (!next.equals(catalog) || update.leadershipId() != stamp.leadershipId()) {
      file.replaceContent(
          CatalogRecord.encodeRecord(new CatalogRecord.Stored(storageId, update.getStamp(), next)));
    }
    catalog = next;
    stamp = update.getStamp();
  }

  TableStamp getStamp() {
    return stamp;
  }

  @Nullable Catalog findCatalog() {
    return catalog;
  }
}
