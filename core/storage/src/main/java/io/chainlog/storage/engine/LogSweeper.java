package io.chainlog.storage.engine;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.index.Segment;
import java.util.List;

/** The two background reads of one log: trimming, and the rebuild of lost deduplication state. */
final class LogSweeper {
  /** Bounds the time for which one step's entries occupy the core thread. */
  private static final int STEP_BYTES = 512 << 10;

  private final SharedFileStore store;
  private final SharedFileLog log;
  private final LogState state;
  private long trimOffset;

  /** The end of the last batch that was read but reached past the trim offset. */
  private long nextBoundaryOffset;

  private boolean trimming;
  private boolean rebuilding;

  LogSweeper(SharedFileStore store, SharedFileLog log, LogState state) {
    this.store = store;
    this.log = log;
    this.state = state;
  }

  void trimTo(long offset) {
    trimOffset = Math.max(trimOffset, Math.min(offset, state.commitOffset));
    if (!trimming && state.startOffset < trimOffset && nextBoundaryOffset <= trimOffset) {
      trimming = true;
      long fromOffset = state.startOffset;
      log.readBatches(
          fromOffset, trimOffset, STEP_BYTES, batches -> trimBatches(fromOffset, batches));
    }
  }

  /** Covers the next held batches that the deduplication state lacks, if there are any. */
  void continueRebuild() {
    if (rebuilding || state.uncoveredOffsets.isEmpty() || store.checkpointer.isOverdue()) {
      return;
    }
    for (OffsetRange range : state.uncoveredOffsets.listRanges()) {
      Segment segment = state.segments.findNextSegment(range.fromOffset());
      if (segment != null && segment.fromOffset() < range.toOffset()) {
        rebuilding = true;
        long fromOffset = Math.max(range.fromOffset(), segment.fromOffset());
        log.readBatches(fromOffset, range.toOffset(), STEP_BYTES, this::coverBatches);
        return;
      }
    }
  }

  private void trimBatches(long fromOffset, List<RecordBatch> batches) {
    trimming = false;
    for (RecordBatch batch : batches) {
      if (batch.getEndOffset() > trimOffset) {
        nextBoundaryOffset = batch.getEndOffset();
      } else if (batch.getFirstOffset() == state.startOffset) {
        state.trimBatch(batch);
      }
    }
    if (state.startOffset > fromOffset) {
      store.checkpointer.requestCheckpoint(Checkpointer.Priority.LATER);
      trimTo(trimOffset);
    }
  }

  private void coverBatches(List<RecordBatch> batches) {
    rebuilding = false;
    batches.forEach(state::coverBatch);
    store.checkpointer.requestCheckpoint(Checkpointer.Priority.SOON);
    store.checkpointer.startIfDue();
    continueRebuild();
  }
}
