package io.chainlog.replication.copy;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.LogStore;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Selects the fetched batches that belong to this replica's history. */
final class FetchVerifier {
  private FetchVerifier() {}

  /**
   * Returns the leading batches that continue the log from {@code fromOffset}. A former member may
   * hold other entries at these offsets, but those have another epoch than this log's history
   * gives.
   */
  static List<RecordBatch> selectOwnBatches(
      LogStore log,
      CopySources.@Nullable Source source,
      long fromOffset,
      List<RecordBatch> batches) {
    var selected = new ArrayList<RecordBatch>();
    long nextOffset = fromOffset;
    for (RecordBatch batch : batches) {
      if (batch.getFirstOffset() > nextOffset
          || batch.getEndOffset() <= nextOffset
          || batch.getEndOffset() > log.getCommitOffset()
          || !(batch.isGap() || isInHistory(log, batch))) {
        break;
      }
      RecordBatch own = batch.isGap() ? selectOwnGap(log, source, nextOffset, batch) : batch;
      if (own == null) {
        break;
      }
      selected.add(own);
      nextOffset = own.getEndOffset();
    }
    return selected;
  }

  private static boolean isInHistory(LogStore log, RecordBatch batch) {
    return log.getEpochHistory().containsBatch(batch.getEpoch(), batch.getFirstOffset());
  }

  /** This replica keeps any entries that it has inside the source's gap. */
  private static @Nullable RecordBatch selectOwnGap(
      LogStore log, CopySources.@Nullable Source source, long offset, RecordBatch gap) {
    OffsetRange missing = OffsetRanges.findRange(log.getMissingRanges(), offset);
    if (missing == null || source == null || !canStoreGap(log, source, gap)) {
      return null;
    }
    long firstOffset = Math.max(missing.fromOffset(), gap.getFirstOffset());
    long endOffset = Math.min(missing.toOffset(), gap.getEndOffset());
    return GapWriter.createGap(log, new OffsetRange(firstOffset, endOffset), gap.getTimestampMs());
  }

  /**
   * A gap can span epochs, so its own epoch does not prove its history. The marker condition keeps
   * the invariant of {@link GapWriter}.
   */
  private static boolean canStoreGap(LogStore log, CopySources.Source source, RecordBatch gap) {
    return gap.getEndOffset() <= source.commonOffset()
        && OffsetRanges.findRange(source.ranges(), gap.getEndOffset() - 1) != null
        && log.getDurablePosition().epoch() >= source.report().markerEpoch();
  }
}
