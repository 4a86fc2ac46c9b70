package io.chainlog.replication.health;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The mean and the tail of a series of delays. The tail is the third highest maximum of the last 40
 * intervals of 250 ms that had samples: one or two outliers are faults, and three are noise.
 */
final class DelayStatistics {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int INTERVAL_COUNT = 40;
  private static final int IGNORED_OUTLIER_COUNT = 2;
  private static final int MEAN_SAMPLE_COUNT = 16;

  private final long[] maxima = new long[INTERVAL_COUNT];
  private long completedIntervalCount;
  private long intervalStartNanos;
  private long intervalMaximumNanos;
  private long tailNanos;
  private long meanNanos;
  private int meanSampleCount;

  void recordDelay(long delayNanos, long nowNanos) {
    if (meanSampleCount == 0) {
      intervalStartNanos = nowNanos;
    } else if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      completeInterval();
      intervalStartNanos = nowNanos;
    }
    intervalMaximumNanos = Math.max(intervalMaximumNanos, delayNanos);
    meanSampleCount = Math.min(meanSampleCount + 1, MEAN_SAMPLE_COUNT);
    meanNanos += (delayNanos - meanNanos) / meanSampleCount;
  }

  long getTailNanos() {
    return tailNanos;
  }

  long getMeanNanos() {
    return meanNanos;
  }

  private void completeInterval() {
    maxima[(int) (completedIntervalCount++ % INTERVAL_COUNT)] = intervalMaximumNanos;
    intervalMaximumNanos = 0;
    long[] sorted = maxima.clone();
    Arrays.sort(sorted);
    int outlierCount = (int) Math.min(IGNORED_OUTLIER_COUNT, completedIntervalCount / 2);
    tailNanos = sorted[INTERVAL_COUNT - 1 - outlierCount];
  }
}
