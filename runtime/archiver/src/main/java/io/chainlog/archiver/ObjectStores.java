package io.chainlog.archiver;

import io.chainlog.archive.store.MarkedObjectStore;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.ArchiveUrls;
import java.util.concurrent.TimeUnit;

/** Opens the store of an archive's URL. */
public final class ObjectStores {
  /** A check costs a request, and an absent bucket is an error even without one. */
  private static final long S3_CHECK_CACHE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private ObjectStores() {}

  /**
   * Makes no request yet.
   *
   * @throws IllegalArgumentException if {@code url} is not the URL of an archive
   */
  public static ObjectStore openStore(String url) {
    String normalized = ArchiveUrls.normalizeUrl(url);
    return normalized.startsWith("file:")
        ? new MarkedObjectStore(new DirectoryObjectStore(normalized), 0)
        : new MarkedObjectStore(
            S3ObjectStore.openFromEnvironment(normalized), S3_CHECK_CACHE_NANOS);
  }
}
