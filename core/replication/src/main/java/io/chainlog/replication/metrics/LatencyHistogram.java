package io.chainlog.replication.metrics;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;

/** Counts of durations in fixed buckets. One call records any number of equal durations. */
public final class LatencyHistogram {
  /** Inclusive upper bounds. */
  private static final long[] BOUNDS_NANOS =
      LongStream.of(
              250,
              500,
              1000,
              2000,
              3000,
              5000,
              10_000,
              25_000,
              50_000,
              100_000,
              250_000,
              500_000,
              1_000_000,
              2_500_000,
              10_000_000,
              Long.MAX_VALUE)
          .map(TimeUnit.MICROSECONDS::toNanos)
          .toArray();

  private final long[] counts = new long[BOUNDS_NANOS.length];
  private double sumNanos;

  /** The last bound is infinite. */
  public static double[] getBoundsSeconds() {
    return Arrays.stream(BOUNDS_NANOS)
        .mapToDouble(bound -> bound == Long.MAX_VALUE ? Double.POSITIVE_INFINITY : bound / 1e9)
        .toArray();
  }

  /** A negative duration, which two machines' clocks can produce, counts as 0. */
  public void recordDuration(long durationNanos, long count) {
    int index = 0;
    while (durationNanos > BOUNDS_NANOS[index]) {
      index++;
    }
    counts[index] += count;
    sumNanos += (double) Math.max(0, durationNanos) * count;
  }

  public void addDurations(LatencyHistogram other) {
    Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
    sumNanos += other.sumNanos;
  }

  /** Returns the count of each bucket, not cumulative. */
  public long[] copyCounts() {
    return counts.clone();
  }

  public double getSumSeconds() {
    return sumNanos / 1e9;
  }
}
