package io.chainlog.replication.health;

import io.chainlog.protocol.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Notices when many clients reconnect at once. Their handshakes make them late at any head, and a
 * handover would make them move a second time.
 */
public final class ReconnectDetector {
  private static final int MIN_CLOSE_COUNT = 200;
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long STORM_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Scheduler scheduler;
  private long windowStartNanos;
  private int closeCount;
  private long stormEndNanos;

  ReconnectDetector(Scheduler scheduler) {
    this.scheduler = scheduler;
    windowStartNanos = scheduler.getMonotonicNanos();
    stormEndNanos = windowStartNanos;
  }

  public void recordClientClose() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      closeCount = 0;
    }
    if (++closeCount >= MIN_CLOSE_COUNT) {
      stormEndNanos = nowNanos + STORM_NANOS;
    }
  }

  boolean isStormActive() {
    return scheduler.getMonotonicNanos() - stormEndNanos < 0;
  }
}
