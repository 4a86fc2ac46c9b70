package io.chainlog.replication.copy;

import java.util.concurrent.TimeUnit;

/** The time within which one replica's copy should finish, and the rate that this requires. */
final class CopyDeadline {
  /** The mean rate of a younger copy predicts little. */
  private static final long MIN_OBSERVED_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Bounds the required rate of a late copy, which must not stop the appends. */
  private static final double MAX_CATCH_UP_FACTOR = 2;

  private final long durationNanos;
  private final long startNanos;
  private final long initialCopiedBytes;

  CopyDeadline(long durationNanos, long nowNanos, long copiedBytes) {
    this.durationNanos = durationNanos;
    this.startNanos = nowNanos;
    this.initialCopiedBytes = copiedBytes;
  }

  double computeMinBytesPerSecond(long nowNanos, long copiedBytes, long remainingBytes) {
    double evenRate = (copiedBytes - initialCopiedBytes + remainingBytes) * 1e9 / durationNanos;
    long remainingNanos = Math.max(1, durationNanos - (nowNanos - startNanos));
    return Math.min(remainingBytes * 1e9 / remainingNanos, MAX_CATCH_UP_FACTOR * evenRate);
  }

  /** Returns whether the copy ends after the deadline if it keeps its mean rate. */
  boolean isMissed(long nowNanos, long copiedBytes, long remainingBytes) {
    long elapsedNanos = nowNanos - startNanos;
    return elapsedNanos >= Math.min(durationNanos, MIN_OBSERVED_NANOS)
        && (double) remainingBytes * elapsedNanos
            > (double) (copiedBytes - initialCopiedBytes) * (durationNanos - elapsedNanos);
  }
}
