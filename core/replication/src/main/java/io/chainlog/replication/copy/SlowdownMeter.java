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

  private final MovingAverage undisturbed = new MovingAverage();

  /** Has one sample for each call of {@link #takeAddedNanos}. */
  private final MovingAverage disturbed = new MovingAverage();

  private long recentTotalNanos;
  private int recentCount;

  void recordDuration(long durationNanos, boolean isDisturbed) {
    if (isDisturbed) {
      recentTotalNanos += durationNanos;
      recentCount++;
    } else {
      undisturbed.addSample(durationNanos);
    }
  }

  boolean lacksUndisturbedSamples() {
    return undisturbed.sampleCount < AVERAGED_SAMPLE_COUNT;
  }

  /** Transfers shorten nothing, so the disturbed time limits the effect of a stall in a pause. */
  double getUndisturbedNanos() {
    return Math.min(undisturbed.nanos, disturbed.nanos);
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
    disturbed.addSample(meanNanos);
    return undisturbed.sampleCount == 0 ? 0 : (double) meanNanos - getUndisturbedNanos();
  }
}
