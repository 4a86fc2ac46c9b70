package io.chainlog.archive.format;

import io.chainlog.archive.store.ObjectStore;
import io.chainlog.protocol.EntryFingerprints;
import java.util.List;

/** Tells readers without a cluster below which offset the entries of a log have expired. */
public final class ExpiryMarkers {
  private record Marker(long expiredOffset) {}

  private record LastEntry(long fingerprint) {}

  private ExpiryMarkers() {}

  /** Keeps that of the entry before {@code offset}, for a reader whose position is that offset. */
  public static void storeFingerprint(
      ObjectStore store, LogLocation log, long offset, long fingerprint) {
    String key = formatFingerprintKey(log, offset);
    JsonDocuments.createDocument(store, key, new LastEntry(fingerprint));
    store.syncObject(key);
  }

  /** Returns {@link EntryFingerprints#UNKNOWN} after an expiry by release 1.2.0. */
  public static long readFingerprint(ObjectStore store, LogLocation log, long offset) {
    LastEntry entry =
        JsonDocuments.findDocument(store, formatFingerprintKey(log, offset), LastEntry.class);
    return entry == null ? EntryFingerprints.UNKNOWN : entry.fingerprint();
  }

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

  private static String formatFingerprintKey(LogLocation log, long offset) {
    return OffsetKeys.formatKey(log.formatDirectory() + "fingerprints/", offset);
  }

  private static String formatDirectory(LogLocation log) {
    return log.formatDirectory() + "expired/";
  }
}
