package io.chainlog.replication;

import java.util.concurrent.TimeUnit;

/**
 * Lets a replica that nobody waits for skip most ticks, and with them its heartbeats. A request, a
 * record, a head's request for a lease or an unanswered heartbeat restores the full rate.
 */
final class IdleTracker {
  private static final long IDLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private boolean hasActivity = true;
  private boolean idle;
  private long lastActivityNanos;
  private long lastTickNanos;

  /** Reads no clock, because every append calls it. */
  void recordActivity() {
    hasActivity = true;
    idle = false;
  }

  boolean isIdle() {
    return idle;
  }

  /** Returns whether the replica must handle the node's present tick. */
  boolean admitTick(long nowNanos) {
    if (hasActivity) {
      hasActivity = false;
      lastActivityNanos = nowNanos;
    }
    idle = nowNanos - lastActivityNanos >= IDLE_DELAY_NANOS;
    if (idle && nowNanos - lastTickNanos < NodeContext.IDLE_ROUND_NANOS - NodeContext.TICK_NANOS) {
      return false;
    }
    lastTickNanos = nowNanos;
    return true;
  }
}
