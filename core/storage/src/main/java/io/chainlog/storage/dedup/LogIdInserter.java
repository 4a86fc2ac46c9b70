package io.chainlog.storage.dedup;

import io.chainlog.storage.dedup.ClientKey.Kind;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Inserts a {@link Kind#LOG_ID} range after the last range of each replica. */
final class LogIdInserter implements IdRange.Source {
  private final IdRange.Source source;
  private final Map<Integer, Integer> logIdsByIndexId;
  private @Nullable IdRange next;
  private @Nullable IdRange logIdRange;

  LogIdInserter(IdRange.Source source, Map<Integer, Integer> logIdsByIndexId) throws IOException {
    this.source = source;
    this.logIdsByIndexId = logIdsByIndexId;
    this.next = source.readRange();
  }

  @Override
  public @Nullable IdRange readRange() throws IOException {
    IdRange range = logIdRange;
    if (range != null) {
      logIdRange = null;
      return range;
    }
    range = next;
    if (range == null) {
      return null;
    }
    next = source.readRange();
    int indexId = range.key().getIndexId();
    if (next == null || next.key().getIndexId() != indexId) {
      Integer logId = logIdsByIndexId.get(indexId);
      if (logId != null) {
        logIdRange = new IdRange(ClientKey.createSectionStart(indexId, Kind.LOG_ID), logId, logId);
      }
    }
    return range;
  }
}
