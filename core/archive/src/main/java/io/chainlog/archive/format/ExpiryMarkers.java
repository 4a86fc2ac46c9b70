package io.chainlog.archive.format;

import io.chainlog.archive.store.ObjectStore;
import java.util.List;

/** Tells readers without a cluster below which offset the entries of a log have expired. */
public final class ExpiryMarkers {
  private record Marker(long expiredOffset) {}

  private ExpiryMarkers() {}

  public static void storeMarker(ObjectStore store, LogLocation log, long offset) {
    String key = OffsetKeys.formatKey(formatDirectory(log), offset);
    JsonDocuments.createDocument(store, key, new Marker(offset));
    store.syncObject(key);
  }

  /** Returns 0 if no entry has expired. Only the marker's key counts. */
  public static long readExpiredOffset(ObjectStore store, LogLocation log) {
    List<Long> offsets = OffsetKeys.listOffsets(store, formatDirectory(log), Long.MAX_VALUE, 1);
    return offsets.isEmpty() ? 0 : offsets.getFirst();
  }

  private static String formatDirectory(LogLocation log) {
    return log.formatDirectory() + "expired/";
  }
}
