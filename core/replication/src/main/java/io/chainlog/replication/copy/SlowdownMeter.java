package io.chainlog.replication.copy;

/** Compares the duration of one kind of operation during bulk transfers with that without them. */
final class SlowdownMeter {
  private static final int AVERAGED_SAMPLE_COUNT = 64;

  /** The mean of the first samples, and then an exponential moving average. */
  private static final class MovingAverage {
    double nanos;
    int sampleCount;

    void addSample(long sampleNanos) {
      sampleCount = Math.min(sampleCount + 1, AVERAGED_SAMPLE_COUNT);
      nanos += ((double) sampleNanos - nanos) / sampleCount;
    }
  }

  private final MovingAverage baseline = new MovingAverage();

  /** Has one sample for each call of {@link #takeAddedNanos}. */
  private final MovingAverage loaded = new MovingAverage();

  private long recentTotalNanos;
  private int recentCount;

  void recordDuration(long durationNanos, boolean isDuringTransfer) {
    if (isDuringTransfer) {
      recentTotalNanos += durationNanos;
      recentCount++;
    } else {
      baseline.addSample(durationNanos);
    }
  }

  boolean lacksBaselineSamples() {
    return baseline.sampleCount < AVERAGED_SAMPLE_COUNT;
  }

  /** The latency during transfers is an upper bound, which limits the effect of one stall. */
  double getBaselineLatencyNanos() {
    return Math.min(baseline.nanos, loaded.nanos);
  }

  /**
   * Returns the mean delay that transfers have added since the last call, or 0 if it is unknown.
   */
  double takeAddedNanos() {
    if (recentCount == 0) {
      return 0;
    }
    long meanNanos = recentTotalNanos / recentCount;
    recentTotalNanos = 0;
    recentCount = 0;
    loaded.addSample(meanNanos);
    return baseline.sampleCount == 0 ? 0 : (double) meanNanos - getBaselineLatencyNanos();
  }
}
