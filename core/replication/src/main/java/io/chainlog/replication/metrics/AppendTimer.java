package io.chainlog.replication.metrics;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Times one head's appends. Those that arrive between two flushes share one reading of the clock,
 * and consecutive offsets with one arrival time share one record.
 */
public final class AppendTimer {
  private static final class ArrivalGroup {
    final long arrivalNanos;
    long endOffset;

    ArrivalGroup(long arrivalNanos) {
      this.arrivalNanos = arrivalNanos;
    }
  }

  private final LatencyHistogram histogram;
  private final LongSupplier clockNanos;

  /** Covers {@code [acknowledgedOffset, admittedOffset)}, in order. */
  private final ArrayDeque<ArrivalGroup> groups = new ArrayDeque<>();

  private long acknowledgedOffset;
  private long admittedOffset;
  private long arrivalNanos;
  private boolean hasArrivalTime;

  public AppendTimer(LatencyHistogram histogram, LongSupplier clockNanos, long firstOffset) {
    this.histogram = histogram;
    this.clockNanos = clockNanos;
    this.acknowledgedOffset = firstOffset;
    this.admittedOffset = firstOffset;
  }

  public long readArrivalNanos() {
    if (!hasArrivalTime) {
      hasArrivalTime = true;
      arrivalNanos = clockNanos.getAsLong();
    }
    return arrivalNanos;
  }

  /** {@code endOffset} is exclusive, and is unchanged after a retry or a refusal. */
  public void recordAdmission(long endOffset, long appendArrivalNanos) {
    if (endOffset == admittedOffset) {
      return;
    }
    admittedOffset = endOffset;
    if (groups.isEmpty() || groups.getLast().arrivalNanos != appendArrivalNanos) {
      groups.add(new ArrivalGroup(appendArrivalNanos));
    }
    groups.getLast().endOffset = endOffset;
  }

  /** Returns the time since the arrival of the first unacknowledged append, or 0. */
  public long measureOldestWaitNanos() {
    return groups.isEmpty() ? 0 : clockNanos.getAsLong() - groups.getFirst().arrivalNanos;
  }

  /** Records a flush, after which all entries below {@code commitOffset} are acknowledged. */
  public void recordFlush(long commitOffset) {
    hasArrivalTime = false;
    if (acknowledgedOffset == commitOffset) {
      return;
    }
    long nowNanos = clockNanos.getAsLong();
    while (acknowledgedOffset < commitOffset) {
      ArrivalGroup group = groups.element();
      long endOffset = Math.min(group.endOffset, commitOffset);
      histogram.recordDuration(nowNanos - group.arrivalNanos, endOffset - acknowledgedOffset);
      acknowledgedOffset = endOffset;
      if (endOffset == group.endOffset) {
        groups.remove();
      }
    }
  }
}
