package io.chainlog.replication.health;

import java.time.Duration;

/**
 * A window without faults that a peer must complete. A fault within it restarts it. A relapse,
 * which is a fault soon after its end, shows that it was too short and quadruples it. So it settles
 * just above the period of an intermittent fault, and does not grow with the fault's duration.
 */
final class Probation {
  /**
   * @param relapseInterval a fault later than this after the window's end resets the window
   */
  record Policy(Duration minimum, Duration maximum, Duration relapseInterval) {}

  private static final int GROWTH_FACTOR = 4;

  private final Policy policy;
  private long windowNanos;
  private long lastFaultNanos;

  Probation(Policy policy) {
    this.policy = policy;
  }

  /** Records the start of a fault. */
  void recordFault(long nowNanos) {
    long sinceEndNanos = nowNanos - lastFaultNanos - windowNanos;
    if (windowNanos == 0 || sinceEndNanos > policy.relapseInterval().toNanos()) {
      windowNanos = policy.minimum().toNanos();
    } else if (sinceEndNanos >= 0) {
      windowNanos = Math.min(GROWTH_FACTOR * windowNanos, policy.maximum().toNanos());
    }
    lastFaultNanos = nowNanos;
  }

  /** Records that the last fault has lasted until {@code nowNanos}. */
  void extendFault(long nowNanos) {
    lastFaultNanos = nowNanos;
  }

  /** Records whether the fault was present at the previous call, and whether it is now. */
  void updateFault(boolean wasFaulty, boolean isFaulty, long nowNanos) {
    if (wasFaulty) {
      extendFault(nowNanos);
    } else if (isFaulty) {
      recordFault(nowNanos);
    }
  }

  void cancelProbation() {
    windowNanos = 0;
  }

  boolean isActive(long nowNanos) {
    return windowNanos > 0 && nowNanos - lastFaultNanos < windowNanos;
  }
}
