package io.chainlog.replication;

import java.util.concurrent.TimeUnit;

/** A total and its rate over the last second. */
public final class RateMeter {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private long total;
  private long windowStartTotal;
  private long windowStartNanos;
  private long ratePerSecond;

  public RateMeter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  public void addAmount(long amount) {
    total += amount;
  }

  public long getTotal() {
    return total;
  }

  public long computeRatePerSecond(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      ratePerSecond = Math.round((total - windowStartTotal) * 1e9 / elapsedNanos);
      windowStartTotal = total;
      windowStartNanos = nowNanos;
    }
    return ratePerSecond;
  }
}
