package io.chainlog.replication.read;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.replication.chain.LeaseGrants;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a member that has not heard of an accepted loss from serving its entries after another has
 * answered {@code OFFSET_LOST} (P3). A member sends entries only within {@link #LEASE_MS} of the
 * request that confirmed its chain table or its epoch, and reports a loss only once all leases from
 * before that loss have ended.
 */
final class ReadLease {
  /** Long enough for an election of the controllers. */
  private static final int LEASE_MS = 3_000;

  private static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(LEASE_MS);

  private final ReadServices services;
  private long epochConfirmationNanos;

  /** The accepted losses, as known in an active epoch since {@code lossesKnownNanos}. */
  private @Nullable List<OffsetRange> knownLosses;

  private long lossesKnownNanos;

  ReadLease(ReadServices services) {
    this.services = services;
    this.epochConfirmationNanos = getNowNanos() - LEASE_NANOS;
  }

  boolean isValid() {
    long nowNanos = getNowNanos();
    return nowNanos - services.tableConfirmationNanos().getAsLong() < LEASE_NANOS
        || nowNanos - epochConfirmationNanos < LEASE_NANOS;
  }

  /** Every member was in this replica's epoch at some time after {@code requestNanos}. */
  void recordEpochConfirmation(long requestNanos) {
    epochConfirmationNanos = requestNanos;
  }

  /** The epoch must be active, so that no member of an earlier one can renew its lease. */
  void recordLosses() {
    List<OffsetRange> losses = services.bounds().listAcceptedLosses();
    if (!losses.equals(knownLosses)) {
      knownLosses = losses;
      lossesKnownNanos = getNowNanos();
    }
  }

  /** The epoch must be active. */
  boolean canReportLoss() {
    recordLosses();
    return getNowNanos() - lossesKnownNanos >= LeaseGrants.computeGrantNanos(LEASE_MS);
  }

  private long getNowNanos() {
    return services.scheduler().getMonotonicNanos();
  }
}
