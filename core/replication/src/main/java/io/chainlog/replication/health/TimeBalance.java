package io.chainlog.replication.health;

/**
 * The recent time for which a condition held, less the time for which it did not. Unlike the time
 * since the condition last changed, it is not reset by one noisy sample.
 */
final class TimeBalance {
  private final long maxNanos;
  private long balanceNanos;
  private long sampleNanos;
  private boolean wasTrue;

  TimeBalance(long maxNanos, long nowNanos) {
    this.maxNanos = maxNanos;
    this.sampleNanos = nowNanos;
  }

  /** The time since the previous sample counts only if both samples agree. */
  void recordSample(boolean isTrue, long nowNanos) {
    long elapsedNanos = nowNanos - sampleNanos;
    if (isTrue == wasTrue) {
      balanceNanos =
          Math.clamp(balanceNanos + (isTrue ? elapsedNanos : -elapsedNanos), 0, maxNanos);
    }
    sampleNanos = nowNanos;
    wasTrue = isTrue;
  }

  long getNanos() {
    return balanceNanos;
  }

  void clearBalance() {
    balanceNanos = 0;
  }
}
