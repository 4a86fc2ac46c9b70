package io.chainlog.storage.benchmark;

import java.util.Arrays;

/** Durations from several threads, and their percentiles. */
final class LatencySamples {
  private long[] samples = new long[1024];
  private int count;

  synchronized void addSample(long nanos) {
    if (count == samples.length) {
      samples = Arrays.copyOf(samples, 2 * count);
    }
    samples[count++] = nanos;
  }

  synchronized String formatPercentiles() {
    Arrays.sort(samples, 0, count);
    return "p50=%.2f p99=%.2f max=%.2f ms".formatted(getMillis(0.5), getMillis(0.99), getMillis(1));
  }

  private double getMillis(double quantile) {
    return (double) samples[(int) (quantile * (count - 1))] / 1e6;
  }
}
