package io.chainlog.archive.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Immutable objects under ASCII keys, whose segments are separated by slashes. Reads and listings
 * reflect every completed creation. Methods block, are thread-safe, and throw {@link
 * ObjectStoreException} if the store fails.
 */
public interface ObjectStore {
  /** Returns the URL of the root, without a trailing slash. */
  String getUrl();

  /** Makes an empty location an archive, so that a {@link MarkedObjectStore} accepts it. */
  default void initializeRoot() {}

  /**
   * Stores the concatenated {@code parts} atomically, unless {@code key} exists. After an
   * exception, the object may exist or appear later.
   *
   * @return false if {@code key} exists, possibly from a retry within this call
   */
  boolean createObject(String key, List<byte[]> parts);

  /** Deletes objects, and ignores absent ones. Only an expiry calls it. */
  void deleteObjects(List<String> keys);

  /** Makes an object survive a power loss, even if its creator was killed. */
  default void syncObject(String key) {}

  /** Returns fewer than {@code byteCount} bytes at the object's end, and null if it is absent. */
  byte @Nullable [] readRange(String key, long position, int byteCount);

  /**
   * Returns the last {@code byteCount} bytes or all of a shorter object, or null if it is absent.
   */
  byte @Nullable [] readSuffix(String key, int byteCount);

  /**
   * Returns the lowest {@code maxCount} keys above {@code startAfter} in ascending order.
   *
   * @param directory the keys' prefix, which ends with a slash
   */
  List<String> listKeys(String directory, String startAfter, int maxCount);

  /** Returns the names of the subdirectories of {@code directory}, in ascending order. */
  List<String> listDirectories(String directory);

  default String formatUrl(String key) {
    return getUrl() + "/" + key;
  }
}
