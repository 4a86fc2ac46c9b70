package io.chainlog.replication.health;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The mean and the tail of a series of delays, over intervals of 250 ms that had samples. One or
 * two outliers are faults, and three are noise. So the tail is the delay that was reached in three
 * of the last ten seconds, or in each of the last three intervals. The second term follows a sudden
 * overload within a second, and forgets it as fast.
 */
final class DelayStatistics {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int INTERVALS_PER_SECOND = 4;
  private static final int SECOND_COUNT = 10;
  private static final int IGNORED_OUTLIER_COUNT = 2;
  private static final int MEAN_SAMPLE_COUNT = 16;

  private final long[] secondMaxima = new long[SECOND_COUNT];
  private final long[] recentMaxima = new long[IGNORED_OUTLIER_COUNT + 1];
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
      startInterval();
      intervalStartNanos = nowNanos;
    }
    if (delayNanos > intervalMaximumNanos) {
      intervalMaximumNanos = delayNanos;
      if (delayNanos > tailNanos) {
        updateTail();
      }
    }
    meanSampleCount = Math.min(meanSampleCount + 1, MEAN_SAMPLE_COUNT);
    meanNanos += (delayNanos - meanNanos) / meanSampleCount;
  }

  long getTailNanos() {
    return tailNanos;
  }

  long getMeanNanos() {
    return meanNanos;
  }

  private void startInterval() {
    updateTail();
    intervalMaximumNanos = 0;
    if (++completedIntervalCount % INTERVALS_PER_SECOND == 0) {
      secondMaxima[getSecondIndex()] = 0;
    }
  }

  /** The present interval counts early if it can raise the tail. */
  private void updateTail() {
    secondMaxima[getSecondIndex()] = Math.max(secondMaxima[getSecondIndex()], intervalMaximumNanos);
    recentMaxima[(int) (completedIntervalCount % recentMaxima.length)] = intervalMaximumNanos;
    tailNanos = Math.max(findHighestInlier(secondMaxima), findHighestInlier(recentMaxima));
  }

  private int getSecondIndex() {
    return (int) (completedIntervalCount / INTERVALS_PER_SECOND % SECOND_COUNT);
  }

  private static long findHighestInlier(long[] maxima) {
    long[] sorted = maxima.clone();
    Arrays.sort(sorted);
    return sorted[sorted.length - 1 - IGNORED_OUTLIER_COUNT];
  }
}
