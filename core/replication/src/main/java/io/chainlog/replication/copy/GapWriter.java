package io.chainlog.replication.copy;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.LogStore;

/** Creates gaps. */
public final class GapWriter {
  private GapWriter() {}

  /** Returns a gap for as much of {@code range} as one batch can count. */
  static RecordBatch createGap(LogStore log, OffsetRange range, long timestampMs) {
    return RecordBatch.createGap(
        (int) Math.min(range.countEntries(), Integer.MAX_VALUE),
        HistoryComparison.getPositionAt(log, range.fromOffset() + 1).epoch(),
        range.fromOffset(),
        timestampMs);
  }
}
