package io.chainlog.archive.store;

import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** An object store in memory, for tests and the simulator. */
public final class MemoryObjectStore implements ObjectStore {
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Set<String> offlineKeys = new HashSet<>();
  private long readByteCount;

  @Override
  public String getUrl() {
    return "memory:/";
  }

  @Override
  public synchronized boolean createObject(String key, List<byte[]> parts) {
    var content = new ByteArrayOutputStream();
    parts.forEach(content::writeBytes);
    return objects.putIfAbsent(key, content.toByteArray()) == null;
  }

  @Override
  public synchronized byte @Nullable [] readRange(String key, long position, int byteCount) {
    byte[] content = objects.get(key);
    if (content == null) {
      return null;
    } else if (offlineKeys.contains(key)) {
      throw new ObjectStoreException("object %s is offline".formatted(key), null, true);
    }
    int fromIndex = Math.clamp(position, 0, content.length);
    int toIndex = Math.clamp(position + byteCount, 0, content.length);
    readByteCount += toIndex - fromIndex;
    return Arrays.copyOfRange(content, fromIndex, toIndex);
  }

  @Override
  public synchronized byte @Nullable [] readSuffix(String key, int byteCount) {
    byte[] content = objects.get(key);
    return content == null ? null : readRange(key, content.length - byteCount, byteCount);
  }

  @Override
  public synchronized List<String> listKeys(String directory, String startAfter, int maxCount) {
    return objects.tailMap(directory).keySet().stream()
        .takeWhile(key -> key.startsWith(directory))
        .filter(key -> key.compareTo(startAfter) > 0)
        .limit(maxCount)
        .toList();
  }

  @Override
  public List<String> listDirectories(String directory) {
    return listKeys(directory, "", Integer.MAX_VALUE).stream()
        .map(key -> key.substring(directory.length()))
        .filter(path -> path.contains("/"))
        .map(path -> path.substring(0, path.indexOf('/')))
        .distinct()
        .sorted()
        .toList();
  }

  @Override
  public synchronized void deleteObjects(List<String> keys) {
    keys.forEach(objects::remove);
  }

  /** Makes reads of an object fail, as in Glacier. */
  public synchronized void setOffline(String key) {
    offlineKeys.add(key);
  }

  /** Removes an object, and returns its content. */
  public synchronized byte[] deleteObject(String key) {
    return requireNonNull(objects.remove(key), key);
  }

  public synchronized long getReadByteCount() {
    return readByteCount;
  }
}
