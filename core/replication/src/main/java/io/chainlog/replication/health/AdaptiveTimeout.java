package io.chainlog.replication.health;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * A timeout that follows observed delays: a multiple of the second highest per-second maximum of
 * the last ten seconds. One outlier is a fault and two are noise. A single delay also counts, but
 * only for up to half a second, because a sudden overload raises delays in less than one slot.
 */
final class AdaptiveTimeout {
  private static final long SLOT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int SLOT_COUNT = 10;
  private static final long RECENT_SLOT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A new process is slow until its code is compiled, and so are peers that started with it. */
  private static final int STARTUP_SLOT_COUNT = 6;

  private static final long STARTUP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final long[] maxima = new long[SLOT_COUNT];
  private final long minimumNanos;
  private final long maximumNanos;
  private final int multiple;
  private int slotIndex;
  private long slotStartNanos;
  private long recentSlotStartNanos;
  private long recentMaximum;
  private long previousRecentMaximum;
  private long timeoutNanos;

  AdaptiveTimeout(long minimumMs, long maximumMs, int multiple, long nowNanos) {
    this.minimumNanos = TimeUnit.MILLISECONDS.toNanos(minimumMs);
    this.maximumNanos = TimeUnit.MILLISECONDS.toNanos(maximumMs);
    this.multiple = multiple;
    this.slotStartNanos = nowNanos;
    this.recentSlotStartNanos = nowNanos;
    Arrays.fill(maxima, 1, 1 + STARTUP_SLOT_COUNT, STARTUP_DELAY_NANOS);
    handleTick(nowNanos);
  }

  void recordDelay(long delayNanos) {
    maxima[slotIndex] = Math.max(maxima[slotIndex], delayNanos);
    recentMaximum = Math.max(recentMaximum, delayNanos);
  }

  void handleTick(long nowNanos) {
    if (nowNanos - slotStartNanos >= SLOT_NANOS) {
      slotStartNanos = nowNanos;
      slotIndex = (slotIndex + 1) % SLOT_COUNT;
      maxima[slotIndex] = 0;
    }
    long recentSlotNanos = nowNanos - recentSlotStartNanos;
    if (recentSlotNanos >= RECENT_SLOT_NANOS) {
      recentSlotStartNanos = nowNanos;
      previousRecentMaximum = recentSlotNanos < 2 * RECENT_SLOT_NANOS ? recentMaximum : 0;
      recentMaximum = 0;
    }
    long highest = 0;
    long secondHighest = 0;
    for (long maximum : maxima) {
      secondHighest = Math.max(secondHighest, Math.min(highest, maximum));
      highest = Math.max(highest, maximum);
    }
    long delayNanos = Math.max(secondHighest, Math.max(recentMaximum, previousRecentMaximum));
    timeoutNanos = Math.clamp(multiple * delayNanos, minimumNanos, maximumNanos);
  }

  long getTimeoutNanos() {
    return timeoutNanos;
  }
}
