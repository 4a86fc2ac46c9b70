package io.chainlog.replication;

import io.chainlog.protocol.InvariantViolationError;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.protocol.Scheduler;
import io.chainlog.storage.LogStore;

/** Extends and commits one log, and measures its rate of appends. */
public final class LogAppender {
  private final LogStore log;
  private final Scheduler scheduler;
  private final RateMeter appendedBytes;
  private final RateMeter appendedEntries;
  private long lastEntryNanos;

  public LogAppender(LogStore log, Scheduler scheduler) {
    this.log = log;
    this.scheduler = scheduler;
    lastEntryNanos = scheduler.getMonotonicNanos();
    appendedBytes = new RateMeter(scheduler.getMonotonicNanos());
    appendedEntries = new RateMeter(scheduler.getMonotonicNanos());
  }

  public void appendBatch(RecordBatch batch) {
    log.appendBatch(batch);
    appendedBytes.addAmount(batch.getByteCount());
    appendedEntries.addAmount(batch.getEntryCount());
    if (!batch.isMarker()) {
      lastEntryNanos = scheduler.getMonotonicNanos();
    }
  }

  /**
   * Returns when this replica last got entries, or when it was opened. Their timestamps are from
   * another node's clock, which may differ by {@link io.chainlog.cluster.ClusterTime#MAX_SKEW_MS}.
   */
  public long getLastEntryNanos() {
    return lastEntryNanos;
  }

  /** Raises the commit offset, unless it already covers {@code commitOffset}. */
  public void raiseCommitOffset(long commitOffset) {
    if (commitOffset > log.getEndOffset()) {
      throw new InvariantViolationError(
          "logId=%d: commitOffset=%d exceeds endOffset=%d"
              .formatted(log.getLogId(), commitOffset, log.getEndOffset()));
    }
    if (commitOffset > log.getCommitOffset()) {
      log.commitTo(commitOffset);
    }
  }

  public long computeAppendBytesPerSecond() {
    return appendedBytes.computeRatePerSecond(scheduler.getMonotonicNanos());
  }

  public long computeAppendsPerSecond() {
    return appendedEntries.computeRatePerSecond(scheduler.getMonotonicNanos());
  }
}
