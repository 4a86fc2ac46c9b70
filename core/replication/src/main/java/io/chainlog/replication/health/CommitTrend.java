package io.chainlog.replication.health;

import java.util.concurrent.TimeUnit;

/** Compares a log's present rate of commits with its own rate of the last seconds. */
final class CommitTrend {
  private static final double PRESENT_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final double USUAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A client that has waited this long has replaced its connection. */
  private static final long MAX_OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long commitOffset = -1;
  private long idleNanos;
  private int connectionCount;

  /** Whether the same connections have resumed after a long idle time, so without a backlog. */
  private boolean hasResumed;

  private double presentRate;
  private double usualRate;

  /** {@code nextConnectionCount} changes with each new client connection. */
  void recordCommitOffset(long nextOffset, int nextConnectionCount, long elapsedNanos) {
    if (elapsedNanos <= 0) {
      return;
    }
    double rate = commitOffset < 0 ? 0 : (double) (nextOffset - commitOffset) / elapsedNanos;
    if (nextOffset == commitOffset) {
      idleNanos += elapsedNanos;
    } else {
      hasResumed =
          nextConnectionCount == connectionCount
              && (idleNanos >= MAX_OUTAGE_NANOS || (hasResumed && exceedsUsualRate()));
      connectionCount = nextConnectionCount;
      idleNanos = 0;
    }
    commitOffset = nextOffset;
    presentRate += Math.min(1, elapsedNanos / PRESENT_NANOS) * (rate - presentRate);
    usualRate += Math.min(1, elapsedNanos / USUAL_NANOS) * (rate - usualRate);
  }

  /** Returns whether the load has just risen, or clients are catching up after an outage. */
  boolean isRising() {
    return exceedsUsualRate() && !hasResumed;
  }

  private boolean exceedsUsualRate() {
    return presentRate > 1.15 * usualRate;
  }

  boolean isFalling() {
    return presentRate < 0.9 * usualRate;
  }
}
