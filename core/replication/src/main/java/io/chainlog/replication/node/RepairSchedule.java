package io.chainlog.replication.node;

import java.util.concurrent.TimeUnit;

/**
 * Decides at which ticks a replica runs its copies, imports and trims. A complete replica in an
 * unchanged configuration gives them no work, so there they only check at a longer interval.
 */
final class RepairSchedule {
  private static final long FULL_RATE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private boolean hasNewWork = true;
  private long workNanos;
  private long runNanos;

  void recordWork() {
    hasNewWork = true;
  }

  /** Returns whether they run at this tick. */
  boolean claimTick(long nowNanos) {
    if (hasNewWork) {
      hasNewWork = false;
      workNanos = nowNanos;
    } else if (nowNanos - workNanos >= FULL_RATE_NANOS
        && nowNanos - runNanos < CHECK_INTERVAL_NANOS) {
      return false;
    }
    runNanos = nowNanos;
    return true;
  }
}
