package io.chainlog.client.core;

/** The smoothed round trip of RFC 6298, and the minimum of the last one or two periods. */
final class RoundTripEstimator {
  private static final long PERIOD_NANOS = 30_000_000_000L;
  private static final long MAX_TIMEOUT_NANOS = 15_000_000_000L;

  /** A link with this minimum is mobile or by satellite, and its bandwidth is assumed to be low. */
  private static final long SLOW_LINK_NANOS = 250_000_000;

  private boolean hasSample;
  private long smoothedNanos;
  private long variationNanos;
  private long periodStartNanos;
  private long periodMinNanos;
  private long previousMinNanos;

  void recordSample(long sampleNanos, long nowNanos) {
    if (!hasSample) {
      hasSample = true;
      smoothedNanos = sampleNanos;
      variationNanos = sampleNanos / 2;
      periodStartNanos = nowNanos - PERIOD_NANOS;
      periodMinNanos = sampleNanos;
    }
    if (nowNanos - periodStartNanos >= PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      previousMinNanos = periodMinNanos;
      periodMinNanos = sampleNanos;
    }
    periodMinNanos = Math.min(periodMinNanos, sampleNanos);
    long errorNanos = Math.min(sampleNanos, getLimitNanos()) - smoothedNanos;
    variationNanos += (Math.abs(errorNanos) - variationNanos) / 4;
    smoothedNanos += errorNanos / 8;
  }

  /** Returns 0 before the first sample. */
  long getMinNanos() {
    return Math.min(periodMinNanos, previousMinNanos);
  }

  long getSmoothedNanos() {
    return smoothedNanos;
  }

  /** Returns the time within which a response normally arrives, or 0 before the first sample. */
  long getTimeoutNanos() {
    return Math.min(smoothedNanos + 4 * variationNanos, getLimitNanos());
  }

  boolean isSlowLink() {
    return getMinNanos() >= SLOW_LINK_NANOS;
  }

  /** A longer sample measures an outage, which must not delay the reaction to the next one. */
  private long getLimitNanos() {
    return Math.min(8 * getMinNanos() + SLOW_LINK_NANOS, MAX_TIMEOUT_NANOS);
  }
}
