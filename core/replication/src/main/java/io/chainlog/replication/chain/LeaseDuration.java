package io.chainlog.replication.chain;

import java.util.concurrent.TimeUnit;

/**
 * Chooses when a head renews its lease, and for how long. A successor must wait for the lease's
 * end, so it is as short as the round trip and the rate of appends allow. Any choice is safe.
 */
final class LeaseDuration {
  /** With this many unanswered renewals, a head sends only one in a tick. */
  static final int MAX_PENDING_RENEWAL_COUNT = 8;

  private static final int RENEWALS_PER_LEASE = 3;
  private static final long MAXIMUM_NANOS = TimeUnit.MILLISECONDS.toNanos(LeaseGrants.MAX_LEASE_MS);

  /** A log with few appends is renewed only by ticks, and needs a lease that spans them. */
  private static final long MAX_SPARSE_NANOS = TimeUnit.MILLISECONDS.toNanos(75);

  private final long minimumNanos;
  private long targetNanos;
  private boolean hasRenewed;
  private long renewalNanos;
  private long requestedNanos;
  private long adjustmentNanos;

  LeaseDuration(long minimumNanos, long roundTripNanos) {
    this.minimumNanos = Math.min(minimumNanos, MAXIMUM_NANOS);
    setTarget(4 * roundTripNanos);
  }

  /** The caller may postpone a renewal until {@code minAgeNanos}, or half of the last lease. */
  boolean isRenewalDue(long nowNanos, long minAgeNanos) {
    return !hasRenewed
        || nowNanos - renewalNanos
            >= Math.max(
                targetNanos / RENEWALS_PER_LEASE, Math.min(minAgeNanos, requestedNanos / 2));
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
    requestedNanos = Math.max(targetNanos, sparseNanos);
    return (int) TimeUnit.NANOSECONDS.toMillis(requestedNanos);
  }

  /** Keeps the time under a shared lease from counting as a gap between appends. */
  void skipRenewal(long nowNanos) {
    renewalNanos = nowNanos - targetNanos / RENEWALS_PER_LEASE;
    requestedNanos = 0;
  }

  /** Doubles or halves the lease, at most once in a round trip, to keep it at 2 to 8 of them. */
  void recordRound(long sendNanos, long nowNanos) {
    if (!hasRenewed || sendNanos - adjustmentNanos < 0) {
      return;
    }
    long roundTripNanos = nowNanos - sendNanos;
    if (2 * roundTripNanos > targetNanos) {
      setTarget(2 * targetNanos);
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
