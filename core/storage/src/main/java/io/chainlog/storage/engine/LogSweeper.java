package io.chainlog.storage.engine;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.TrimBoundary;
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

  /** After this time, probably no holder knows the last trimmed entry. */
  private static final long BOUNDARY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final StoreRuntime runtime;
  private final CheckpointRequests checkpoints;
  private final SharedFileLog log;
  private final LogState state;
  private long trimOffset;

  /** The end of the first batch, if it was read and reached past the trim offset. */
  private long nextBoundaryOffset;

  private long boundaryDeadlineNanos;
  private boolean trimming;
  private boolean rebuilding;

  LogSweeper(
      StoreRuntime runtime, CheckpointRequests checkpoints, SharedFileLog log, LogState state) {
    this.runtime = runtime;
    this.checkpoints = checkpoints;
    this.log = log;
    this.state = state;
    this.boundaryDeadlineNanos =
        runtime.scheduler().getMonotonicNanos()
            + (state.resumesBoundaryWait ? BOUNDARY_TIMEOUT_NANOS : 0);
  }

  void trimTo(long offset) {
    long limitOffset = raiseTrimOffset(offset);
    if (trimming || limitOffset <= state.startOffset || limitOffset < nextBoundaryOffset) {
      return;
    }
    for (OffsetRange range : state.listMissingRanges()) {
      if (range.fromOffset() < limitOffset && limitOffset <= range.toOffset()) {
        if (limitOffset == range.toOffset()) {
          raiseStartOffset(limitOffset);
        } else {
          readBatchBefore(range.fromOffset());
        }
        return;
      }
    }
    readBatchBefore(limitOffset);
  }

  boolean isBoundaryPending() {
    return !state.trimBoundary.hasFingerprint()
        && runtime.scheduler().getMonotonicNanos() - boundaryDeadlineNanos < 0;
  }

  void recordBoundary(TrimBoundary boundary) {
    TrimBoundary merged = state.trimBoundary.mergeWith(boundary);
    if (!merged.equals(state.trimBoundary)) {
      state.trimBoundary = merged;
      checkpoints.requestCheckpoint(Priority.LATER);
    }
  }

  void trimToBoundary(long offset) {
    if (state.segments.findSegment(offset - 1) != null) {
      // This may be the last copy of the entry whose fingerprint the boundary needs.
      trimTo(offset);
    } else if (raiseTrimOffset(offset) >= offset) {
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

  private void readBatchBefore(long offset) {
    if (offset > state.startOffset) {
      trimming = true;
      log.readBatches(offset - 1, offset, 1, this::trimAtBatch);
    }
  }

  private void trimAtBatch(List<RecordBatch> batches) {
    trimming = false;
    if (batches.isEmpty()) {
      return;
    }
    RecordBatch batch = batches.getFirst();
    if (batch.getEndOffset() > raiseTrimOffset(trimOffset)) {
      nextBoundaryOffset = batch.getFirstOffset() == state.startOffset ? batch.getEndOffset() : 0;
      if (state.segments.findSegment(batch.getFirstOffset() - 1) == null) {
        trimToBoundary(batch.getFirstOffset());
      } else {
        readBatchBefore(batch.getFirstOffset());
      }
      return;
    }
    raiseStartOffset(batch.getEndOffset());
    if (state.startOffset == batch.getEndOffset()) {
      recordBoundary(TrimBoundary.createAfter(batch));
      boundaryDeadlineNanos = runtime.scheduler().getMonotonicNanos();
    }
    trimTo(trimOffset);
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
    boundaryDeadlineNanos = runtime.scheduler().getMonotonicNanos() + BOUNDARY_TIMEOUT_NANOS;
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
