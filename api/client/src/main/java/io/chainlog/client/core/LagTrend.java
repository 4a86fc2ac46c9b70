package io.chainlog.client.core;

/**
 * Detects that a subscription falls steadily behind, although its member is never silent. It
 * compares elapsed time with the advance of the entries' timestamps, so no clocks need to agree.
 */
final class LagTrend {
  private static final long MIN_INTERVAL_NANOS = 150_000_000;

  /** A stalled chain raises the lag on every member, but only for one interval. */
  private static final int MIN_GROWING_INTERVAL_COUNT = 3;

  /** The slack by which jitter, and so the growth of a reader that keeps up, returns to 0. */
  private static final double MIN_ADVANCE_RATIO = 0.95;

  private final long maxGrowthNanos;
  private boolean hasInterval;
  private long intervalStartNanos;
  private long intervalStartTimestampMs;
  private long intervalStartBytes;
  private int growingIntervalCount;
  private long growthMs;

  LagTrend(long maxGrowthNanos) {
    this.maxGrowthNanos = maxGrowthNanos;
  }

  /**
   * Returns true once each time that the lag has grown steadily by {@code maxGrowthNanos}. An
   * interval includes {@code creditBytes}, the most that a move discards, so a reader on a narrow
   * link of its own loses little by one.
   *
   * @param waitedNanos a clock that excludes the time for which the reader itself is responsible
   * @param receivedBytes the total up to the batch of {@code timestampMs}
   */
  boolean recordBatch(long waitedNanos, long timestampMs, long receivedBytes, int creditBytes) {
    long elapsedNanos = waitedNanos - intervalStartNanos;
    if (hasInterval
        && (elapsedNanos < MIN_INTERVAL_NANOS
            || receivedBytes - intervalStartBytes < creditBytes)) {
      return false;
    }
    long advanceMs = timestampMs - intervalStartTimestampMs;
    long addedMs = hasInterval ? (long) (elapsedNanos / 1e6 * MIN_ADVANCE_RATIO) - advanceMs : 0;
    growthMs = Math.max(0, growthMs + addedMs);
    growingIntervalCount = growthMs == 0 ? 0 : growingIntervalCount + (addedMs > 0 ? 1 : 0);
    boolean isFallingBehind =
        addedMs > 0
            && growingIntervalCount >= MIN_GROWING_INTERVAL_COUNT
            && growthMs * 1_000_000 >= maxGrowthNanos;
    if (isFallingBehind) {
      resetTrend();
    }
    hasInterval = true;
    intervalStartNanos = waitedNanos;
    intervalStartTimestampMs = timestampMs;
    intervalStartBytes = receivedBytes;
    return isFallingBehind;
  }

  void resetTrend() {
    hasInterval = false;
    growingIntervalCount = 0;
    growthMs = 0;
  }
}
