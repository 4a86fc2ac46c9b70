package io.chainlog.replication.chain;

import io.chainlog.cluster.NodeIdentity;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The leases that a replica has granted to heads, across epochs. A head acts only with a lease from
 * every other member, and a new head first waits for its own grants to end, so two heads never act
 * at once (P6).
 */
public final class LeaseGrants {

  static final int MAX_LEASE_MS = 500;

  private record Grant(long epoch, long expiryNanos) {}

  private final Map<NodeIdentity, Grant> grants = new LinkedHashMap<>();

  /** The grant that the present epoch has joined. Its head is in {@code grants} until a release. */
  private @Nullable SharedGrant sharedGrant;

  /** Returns how long a grantor honours a lease: 5% longer, for clocks that run at other rates. */
  public static long computeGrantNanos(int leaseMs) {
    return TimeUnit.MILLISECONDS.toNanos(leaseMs) * 105 / 100;
  }

  void grantLease(NodeIdentity head, long epoch, int leaseMs, long nowNanos) {
    long remainingNanos = computeGrantNanos(leaseMs);
    Grant previous = grants.get(head);
    if (previous == null) {
      grants.values().removeIf(grant -> grant.expiryNanos() - nowNanos <= 0);
    } else {
      remainingNanos = Math.max(remainingNanos, previous.expiryNanos() - nowNanos);
    }
    grants.put(head, new Grant(epoch, nowNanos + remainingNanos));
  }

  /**
   * Lets {@code shared} extend the lease that was just granted to its head, and returns the
   * generation for which it does.
   */
  long joinSharedGrant(SharedGrant shared) {
    if (!shared.equals(sharedGrant)) {
      leaveSharedGrant();
    }
    sharedGrant = shared;
    return shared.getGeneration();
  }

  /** Must be called when the replica leaves an epoch, before it can act in another. */
  public void leaveSharedGrant() {
    SharedGrant shared = sharedGrant;
    if (shared != null) {
      sharedGrant = null;
      long expiryNanos = shared.startGeneration();
      grants.computeIfPresent(
          shared.getHead(),
          (_, grant) ->
              expiryNanos - grant.expiryNanos() > 0
                  ? new Grant(grant.epoch(), expiryNanos)
                  : grant);
    }
  }

  /** {@code head} has stopped acting in {@code epoch} and all lower ones. */
  public void releaseLease(NodeIdentity head, long epoch) {
    Grant grant = grants.get(head);
    if (grant != null && grant.epoch() <= epoch) {
      grants.remove(head);
    }
  }

  /** Returns the time until the last grant ends, or 0. */
  long computeRemainingNanos(long nowNanos) {
    long remainingNanos = 0;
    for (Grant grant : grants.values()) {
      remainingNanos = Math.max(remainingNanos, grant.expiryNanos() - nowNanos);
    }
    return remainingNanos;
  }
}
