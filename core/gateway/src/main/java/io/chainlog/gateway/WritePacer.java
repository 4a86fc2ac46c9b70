package io.chainlog.gateway;

import java.util.concurrent.TimeUnit;

/**
 * Chooses the least time between two writes of appends on a link. It is 0 until the reads from
 * devices and the writes to links together exceed a rate, and then as long as that rate needs. A
 * read or a write stands for about 1.3 packets each way, whatever it holds. See {@code
 * journal/gateway-packets.md}.
 */
final class WritePacer {
  static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** With fewer writes than this fraction of the reads, a longer interval saves too little. */
  private static final double MIN_WRITE_FRACTION = 1.0 / 3;

  /** The change of the interval in a window whose excess is the whole rate. */
  private static final long GAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final int maxRatePerSecond;
  private long windowStartNanos;
  private long readCount;
  private long writeCount;
  private long intervalNanos;

  WritePacer(int maxRatePerSecond, long nowNanos) {
    this.maxRatePerSecond = maxRatePerSecond;
    this.windowStartNanos = nowNanos;
  }

  long getIntervalNanos() {
    return intervalNanos;
  }

  void recordDeviceRead() {
    readCount++;
  }

  void recordLinkWrite() {
    writeCount++;
  }

  void handleTick(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos < WINDOW_NANOS) {
      return;
    }
    double maxCount =
        Math.max(maxRatePerSecond * (elapsedNanos / 1e9), readCount * (1 + MIN_WRITE_FRACTION));
    double excessFraction = (readCount + writeCount) / maxCount - 1;
    intervalNanos =
        Math.clamp(intervalNanos + (long) (excessFraction * GAIN_NANOS), 0, MAX_INTERVAL_NANOS);
    windowStartNanos = nowNanos;
    readCount = 0;
    writeCount = 0;
  }
}
