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
  private CatalogRecord.@Nullable Stored stored;
  private long tableVersion;
  private long syncedTableVersion;
  private boolean syncPending;

  CatalogKeeper(CatalogFile file, long storageId) {
    this.file = file;
    this.storageId = storageId;
    CatalogRecord.Stored content = CatalogRecord.decodeRecord(file.getInitialContent());
    stored = content != null && content.storageId() == storageId ? content : null;
  }

  /** Follows an update that the table has applied. A new version alone causes no write. */
  void recordUpdate(TableUpdate update) {
    CatalogRecord.Stored next = CatalogRecord.applyUpdate(storageId, stored, update);
    if (next == null) {
      return;
    }
    // An equal catalog is written too: its version proves changes that have canceled each other.
    if (stored == null
        || update.catalog() != null
        || !next.lineage().equals(stored.lineage())
        || next.registrationLeadershipId() != stored.registrationLeadershipId()) {
      syncedTableVersion = getSyncedTableVersion();
      file.replaceContent(CatalogRecord.encodeRecord(next));
      syncPending = true;
    }
    stored = next;
    tableVersion = update.version();
  }

  /**
   * Controllers of an earlier release drop what a later version has added when they adopt a
   * catalog. A former leader's late update is older than the table, and shows no such loss.
   */
  @Nullable String describeDowngrade(TableUpdate update) {
    Catalog next = update.catalog();
    return next == null
            || stored == null
            || update.version() <= tableVersion
            || next.getClusterVersion() >= stored.catalog().getClusterVersion()
        ? null
        : "this node has cluster version %d, but the controllers are at version %d; restore them with a release that supports version %1$d"
            .formatted(stored.catalog().getClusterVersion(), next.getClusterVersion());
  }

  boolean isSyncPending() {
    return syncPending;
  }

  /** Returns whether the pending write has become durable since the last call. */
  boolean detectSync() {
    if (!syncPending || !file.isSynced()) {
      return false;
    }
    syncPending = false;
    return true;
  }

  long getSyncedTableVersion() {
    return syncPending ? syncedTableVersion : tableVersion;
  }

  TableStamp getStamp() {
    return stored == null ? TableStamp.NONE : stored.getStamp();
  }

  CatalogRecord.@Nullable Stored findCatalog() {
    return stored;
  }

  /** Returns whether the directory's cluster has ever had a log, as far as its catalog shows. */
  boolean hasHadLog() {
    return stored != null && stored.catalog().nextLogId() > 0;
  }
}
