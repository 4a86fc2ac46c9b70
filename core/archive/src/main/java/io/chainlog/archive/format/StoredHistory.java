package io.chainlog.archive.format;

import io.chainlog.archive.store.ArchiveIntegrityException;
import io.chainlog.archive.store.ObjectStore;
import io.chainlog.cluster.OffsetRange;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Where a history of a log begins. It shares the objects below {@code forkOffset} with its parent.
 *
 * @param timeMs the cluster time at which an archiver first saw the history
 * @param startOffset the first offset of the oldest ancestor
 * @param forkOffset the first offset of the history's own objects; {@code startOffset} if it has no
 *     parent
 * @param parentId the history that owns the object that ends at {@code forkOffset}, or 0
 * @param parentDigest the digest of that object, or {@link Digests#NONE}
 * @param lostRanges offsets that are a gap in this history, whatever the shared objects hold
 */
public record StoredHistory(
    long historyId,
    long timeMs,
    long startOffset,
    long forkOffset,
    long parentId,
    String parentDigest,
    List<OffsetRange> lostRanges) {
  public StoredHistory {
    lostRanges = Objects.requireNonNullElse(lostRanges, List.of());
  }

  public static @Nullable StoredHistory findHistory(
      ObjectStore store, LogLocation log, long historyId) {
    return JsonDocuments.findDocument(store, formatKey(log, historyId), StoredHistory.class);
  }

  public static StoredHistory readHistory(ObjectStore store, LogLocation log, long historyId) {
    StoredHistory history = findHistory(store, log, historyId);
    if (history == null) {
      throw ArchiveIntegrityException.createMissing(
          store.formatUrl(formatKey(log, historyId)), "it describes a history of log " + log);
    }
    return history;
  }

  /** Stores this history unless another archiver was first, and returns the stored one. */
  public StoredHistory storeHistory(ObjectStore store, LogLocation log) {
    JsonDocuments.createDocument(store, formatKey(log, historyId), this);
    return readHistory(store, log, historyId);
  }

  public static String formatKey(LogLocation log, long historyId) {
    return log.formatDirectory(historyId) + "history";
  }
}
