package io.chainlog.client.core;

import java.util.concurrent.TimeUnit;

/**
 * The longest recent time between two parts of one response. On a narrow link, a pong waits that
 * long behind a packet, although its server works.
 */
final class DownloadGaps {
  /** A longer gap is an outage or a pause, which must not delay the reaction to the next one. */
  private static final long MAX_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long VALIDITY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private long longestNanos;
  private long sampleNanos;

  void recordGap(long gapNanos, long nowNanos) {
    // A gap that is nearly as long renews the estimate, so steady packets never let it expire.
    if (gapNanos <= MAX_GAP_NANOS && gapNanos >= getLongestNanos(nowNanos) / 4 * 3) {
      longestNanos = gapNanos;
      sampleNanos = nowNanos;
    }
  }

  long getLongestNanos(long nowNanos) {
    return nowNanos - sampleNanos < VALIDITY_NANOS ? longestNanos : 0;
  }
}
