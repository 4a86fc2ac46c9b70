package io.chainlog.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fails like an outage while the root has no archive. An unmounted volume is an empty directory,
 * whose absent objects would count as lost, and whose new objects the next mount would hide.
 */
public final class MarkedObjectStore implements ObjectStore {
  /** Every release has stored this object before its first entry. */
  public static final String MARKER_KEY = "conditional-write-test";

  private final ObjectStore store;
  private final long cacheNanos;
  private volatile boolean hasSeenMarker;
  private volatile long checkNanos;

  /** A successful check of the root counts for {@code cacheNanos}. */
  public MarkedObjectStore(ObjectStore store, long cacheNanos) {
    this.store = store;
    this.cacheNanos = cacheNanos;
    checkNanos = System.nanoTime() - cacheNanos;
  }

  @Override
  public String getUrl() {
    return store.getUrl();
  }

  @Override
  public void initializeRoot() {
    if (!hasArchive()) {
      store.initializeRoot();
      store.createObject(MARKER_KEY, List.of(MARKER_KEY.getBytes(UTF_8)));
    }
  }

  @Override
  public boolean createObject(String key, List<byte[]> parts) {
    return runChecked(() -> store.createObject(key, parts));
  }

  @Override
  public void deleteObjects(List<String> keys) {
    checkRoot();
    store.deleteObjects(keys);
    checkRoot();
  }

  @Override
  public void syncObject(String key) {
    store.syncObject(key);
    checkRoot();
  }

  @Override
  public byte @Nullable [] readRange(String key, long position, int byteCount) {
    return readChecked(() -> store.readRange(key, position, byteCount));
  }

  @Override
  public byte @Nullable [] readSuffix(String key, int byteCount) {
    return readChecked(() -> store.readSuffix(key, byteCount));
  }

  @Override
  public List<String> listKeys(String directory, String startAfter, int maxCount) {
    return runChecked(() -> store.listKeys(directory, startAfter, maxCount));
  }

  @Override
  public List<String> listDirectories(String directory) {
    return runChecked(() -> store.listDirectories(directory));
  }

  private byte @Nullable [] readChecked(Supplier<byte @Nullable []> read) {
    byte[] bytes = read.get();
    return bytes != null ? bytes : runChecked(read);
  }

  /** The volume may be mounted or unmounted between a check and {@code operation}. */
  private <T extends @Nullable Object> T runChecked(Supplier<T> operation) {
    checkRoot();
    T result = operation.get();
    checkRoot();
    return result;
  }

  private void checkRoot() {
    long nowNanos = System.nanoTime();
    if (nowNanos - checkNanos < cacheNanos && cacheNanos > 0) {
      return;
    }
    if (!hasArchive()) {
      throw new ObjectStoreException(
          "there is no archive at %s, which lacks the object %s; mount its volume or correct the URL or endpoint"
              .formatted(getUrl(), MARKER_KEY),
          null);
    }
    checkNanos = nowNanos;
  }

  /** A copy may lack the marker. But if it disappears, the topics may be from a racing write. */
  private boolean hasArchive() {
    if (store.readSuffix(MARKER_KEY, 1) != null) {
      hasSeenMarker = true;
      return true;
    }
    return !hasSeenMarker && !store.listDirectories("topics/").isEmpty();
  }
}
