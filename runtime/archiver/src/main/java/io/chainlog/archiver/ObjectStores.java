package io.chainlog.archiver;

import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.ArchiveUrls;

/** Opens the store of an archive's URL. */
public final class ObjectStores {
  private ObjectStores() {}

  /**
   * Makes no request yet.
   *
   * @throws IllegalArgumentException if {@code url} is not the URL of an archive
   */
  public static ObjectStore openStore(String url) {
    String normalized = ArchiveUrls.normalizeUrl(url);
    return normalized.startsWith("file:")
        ? new DirectoryObjectStore(normalized)
        : S3ObjectStore.openFromEnvironment(normalized);
  }
}
