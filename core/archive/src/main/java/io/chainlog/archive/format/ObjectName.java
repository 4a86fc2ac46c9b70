package io.chainlog.archive.format;

import io.chainlog.archive.store.ObjectStore;
import java.util.List;

/** The name of an object with entries. See {@link OffsetKeys}. */
public record ObjectName(LogLocation log, long historyId, long firstOffset) {
  /** Returns at most {@code maxCount} objects of this history, from this first offset downwards. */
  public List<ObjectName> listDescending(ObjectStore store, int maxCount) {
    return OffsetKeys.listOffsets(store, formatDirectory(), firstOffset, maxCount).stream()
        .map(this::withFirstOffset)
        .toList();
  }

  public ObjectName withFirstOffset(long offset) {
    return new ObjectName(log, historyId, offset);
  }

  public String formatKey() {
    return OffsetKeys.formatKey(formatDirectory(), firstOffset);
  }

  private String formatDirectory() {
    return log.formatDirectory(historyId) + "entries/";
  }
}
