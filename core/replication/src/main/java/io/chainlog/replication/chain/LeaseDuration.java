package io.chainlog.replication.chain;

import java.util.concurrent.TimeUnit;

/**
 * Chooses when a head renews its lease, and for how long. A successor must wait for the lease's
 * end, so it is as short as the round trip and the rate of appends allow. Any choice is safe.
 */
final class LeaseDuration {
  private static final int RENEWALS_PER_LEASE = 3;
  private static final long MAXIMUM_NANOS = TimeUnit.MILLISECONDS.toNanos(LeaseGrants.MAX_LEASE_MS);

  /** A log with few appends is renewed only by ticks, and needs a lease that spans them. */
  private static final long MAX_SPARSE_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

  /** The first lease of an epoch reaches its limit at 20,000 appends/s. */
  private static final long MIN_BACKLOG_APPENDS_PER_SECOND = 4000;

  private static final long BACKLOG_NANOS_PER_APPEND_RATE = 15_000;
  private static final long MAX_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(240);

  private final long minimumNanos;
  private long targetNanos;
  private boolean hasRenewed;
  private long renewalNanos;
  private long adjustmentNanos;

  /**
   * An epoch of a busy log begins with a backlog, which delays the replies. Its first lease allows
   * for that, because growing to it would stop admission for several round trips.
   */
  LeaseDuration(long minimumNanos, long roundTripNanos, long appendsPerSecond) {
    this.minimumNanos = Math.min(minimumNanos, MAXIMUM_NANOS);
    long backlogNanos =
        (appendsPerSecond - MIN_BACKLOG_APPENDS_PER_SECOND) * BACKLOG_NANOS_PER_APPEND_RATE;
    setTarget(Math.max(4 * roundTripNanos, Math.min(backlogNanos, MAX_BACKLOG_NANOS)));
  }

  boolean isRenewalDue(long nowNanos) {
    return !hasRenewed || nowNanos - renewalNanos >= targetNanos / RENEWALS_PER_LEASE;
  }

  /** Returns the milliseconds to ask for. */
  int startRenewal(long nowNanos) {
    if (!hasRenewed) {
      hasRenewed = true;
      renewalNanos = nowNanos;
      adjustmentNanos = nowNanos;
    }
    long sparseNanos = Math.min(RENEWALS_PER_LEASE * (nowNanos - renewalNanos), MAX_SPARSE_NANOS);
    renewalNanos = nowNanos;
    return (int) TimeUnit.NANOSECONDS.toMillis(Math.max(targetNanos, sparseNanos));
  }

  /** Changes the lease at most once in a round trip, to keep it at 2 to 8 of them. */
  void recordRound(long sendNanos, long nowNanos) {
    if (!hasRenewed || sendNanos - adjustmentNanos < 0) {
      return;
    }
    long roundTripNanos = nowNanos - sendNanos;
    if (2 * roundTripNanos > targetNanos) {
      setTarget(Math.max(2 * targetNanos, 3 * roundTripNanos));
      adjustmentNanos = nowNanos;
    } else if (8 * roundTripNanos < targetNanos) {
      setTarget(targetNanos / 2);
      adjustmentNanos = nowNanos;
    }
  }

  private void setTarget(long nanos) {
    targetNanos = Math.clamp(nanos, minimumNanos, MAXIMUM_NANOS);
  }
}
