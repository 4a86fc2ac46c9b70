package io.chainlog.archive.upload;

import io.chainlog.archive.format.StoredTopic;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.archive.store.ObjectStoreException;
import io.chainlog.cluster.admin.ArchivedLogStatus;
import java.util.HexFormat;
import java.util.List;

/**
 * Records which clusters have written an archive. A restore cannot tell their topics apart, so a
 * cluster joins an archive only by creating it, or by {@code archive resume}.
 */
final class ArchiveWriters {
  private ArchiveWriters() {}

  /** Must precede the first object of each history. */
  static void registerCluster(ObjectStore store, UploadJob job) {
    boolean isNewUrl = job.log().digest().equals(ArchivedLogStatus.NEW_URL_DIGEST);
    // Controllers from a backup may predate the first upload. Their logs then wait for the store.
    if (isNewUrl && job.active()) {
      store.initializeRoot();
    }
    // In this order, because another archiver of this cluster registers before it stores a topic.
    boolean needsRegistration = isNewUrl && !StoredTopic.listNames(store).isEmpty();
    String key = "writers/" + HexFormat.of().toHexDigits(job.clusterId());
    if (store.readSuffix(key, 1) == null) {
      if (needsRegistration) {
        throw new ObjectStoreException(
            "%s has topics, and no record that cluster %016x has written them; set a URL that no other cluster uses, such as a new subdirectory"
                .formatted(store.getUrl(), job.clusterId()),
            null);
      }
      store.createObject(key, List.of(new byte[] {'\n'}));
    }
    store.syncObject(key);
  }
}
