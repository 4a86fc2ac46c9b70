package io.chainlog.storage.engine;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.engine.CheckpointRequests.Priority;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The two background tasks of one log: trimming, and the rebuild of its deduplication state. */
final class LogSweeper {
  /** Bounds the time for which one step's entries occupy the core thread. */
  private static final int STEP_BYTES = 512 << 10;

  /** Limits a rebuild for which nothing waits to about 50 MB/s. */
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final StoreRuntime runtime;
  private final CheckpointRequests checkpoints;
  private final SharedFileLog log;
  private final LogState state;
  private long trimOffset;

  /** The end of the first batch, if it was read and reached past the trim offset. */
  private long nextBoundaryOffset;

  private boolean trimming;
  private boolean rebuilding;

  LogSweeper(
      StoreRuntime runtime, CheckpointRequests checkpoints, SharedFileLog log, LogState state) {
    this.runtime = runtime;
    this.checkpoints = checkpoints;
    this.log = log;
    this.state = state;
  }

  void trimTo(long offset) {
    long limitOffset = raiseTrimOffset(offset);
    if (trimming || limitOffset <= state.startOffset || limitOffset < nextBoundaryOffset) {
      return;
    }
    for (OffsetRange range : state.listMissingRanges()) {
      if (range.fromOffset() < limitOffset && limitOffset <= range.toOffset()) {
        raiseStartOffset(limitOffset == range.toOffset() ? limitOffset : range.fromOffset());
        return;
      }
    }
    trimming = true;
    log.readBatches(limitOffset - 1, limitOffset, 1, this::trimAtBatch);
  }

  void trimToBoundary(long offset) {
    if (raiseTrimOffset(offset) >= offset) {
      raiseStartOffset(offset);
    }
  }

  /** Covers the next held batches that the deduplication state lacks, if there are any. */
  void continueRebuild() {
    if (rebuilding
        || (state.uncoveredOffsets.isEmpty() && state.clients.exactIds.isComplete())
        || checkpoints.isMemoryFull()) {
      return;
    }
    List<OffsetRange> ranges =
        OffsetRanges.mergeRanges(
            state.uncoveredOffsets.listRanges(), state.clients.exactIds.listUncoveredRanges());
    OffsetRange range = state.findFirstHeldRange(ranges);
    if (range != null) {
      rebuilding = true;
      boolean isUrgent = !state.decidesAllRequests() || range.fromOffset() < trimOffset;
      Runnable read =
          () ->
              log.readBatches(range.fromOffset(), range.toOffset(), STEP_BYTES, this::coverBatches);
      runtime
          .scheduler()
          .schedule(isUrgent ? 0 : STEP_DELAY_NANOS, () -> log.runUnlessDeleted(read));
    }
  }

  /**
   * Returns the offset to which the log may be trimmed now: no entry goes before its id is indexed.
   */
  private long raiseTrimOffset(long offset) {
    trimOffset = Math.max(trimOffset, Math.min(offset, state.commitOffset));
    OffsetRange unindexed = state.findFirstHeldRange(state.clients.exactIds.listUncoveredRanges());
    return unindexed == null ? trimOffset : Math.min(trimOffset, unindexed.fromOffset());
  }

  private void trimAtBatch(List<RecordBatch> batches) {
    trimming = false;
    if (!batches.isEmpty()) {
      RecordBatch batch = batches.getFirst();
      trimToBoundary(
          batch.getEndOffset() > trimOffset ? batch.getFirstOffset() : batch.getEndOffset());
      if (state.startOffset <= batch.getEndOffset() && batch.getTimestampMs() > 0) {
        state.trimmedTimestampMs = Math.min(state.trimmedTimestampMs, batch.getTimestampMs());
      }
      if (state.startOffset == batch.getFirstOffset()) {
        nextBoundaryOffset = batch.getEndOffset();
      }
      trimTo(trimOffset);
    }
  }

  private void raiseStartOffset(long offset) {
    if (offset <= state.startOffset) {
      return;
    }
    boolean changesCoverage = state.uncoveredOffsets.overlapsRange(state.startOffset, offset);
    if (changesCoverage) {
      log.recordCoverageChange();
    }
    state.raiseStartOffset(offset);
    checkpoints.requestCheckpoint(
        changesCoverage && state.decidesAllRequests() ? Priority.NOW : Priority.LATER);
  }

  private void coverBatches(List<RecordBatch> batches) {
    rebuilding = false;
    checkpoints.requestCheckpoint(state.decidesAllRequests() ? Priority.LATER : Priority.SOON);
    batches.forEach(state::coverBatch);
    trimTo(trimOffset);
    continueRebuild();
  }
}
