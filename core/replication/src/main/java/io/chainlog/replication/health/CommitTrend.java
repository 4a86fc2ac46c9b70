package io.chainlog.replication.health;

import java.util.concurrent.TimeUnit;

/** Compares a log's present rate of commits with its own rate of the last seconds. */
final class CommitTrend {
  private static final double PRESENT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final double USUAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private long commitOffset = -1;
  private double presentRate;
  private double usualRate;

  void recordCommitOffset(long nextOffset, long elapsedNanos) {
    if (elapsedNanos <= 0) {
      return;
    }
    double rate = commitOffset < 0 ? 0 : (double) (nextOffset - commitOffset) / elapsedNanos;
    commitOffset = nextOffset;
    presentRate += Math.min(1, elapsedNanos / PRESENT_NANOS) * (rate - presentRate);
    usualRate += Math.min(1, elapsedNanos / USUAL_NANOS) * (rate - usualRate);
  }

  /** Returns whether the load has just risen, or clients are catching up after an outage. */
  boolean isRising() {
    return presentRate > 1.15 * usualRate;
  }

  boolean isFalling() {
    return presentRate < 0.9 * usualRate;
  }
}
