package io.chainlog.replication.chain;

import io.chainlog.cluster.NodeIdentity;
import java.util.function.LongSupplier;

/** A member's side of one of the {@link SharedLeases}. */
final class SharedGrant {
  private final NodeIdentity head;

  /** Its values are positive, and never repeat in this process. */
  private final LongSupplier generations;

  private long generation;

  /** Covers the replies of all generations. */
  private long expiryNanos;

  SharedGrant(NodeIdentity head, LongSupplier generations, long nowNanos) {
    this.head = head;
    this.generations = generations;
    this.generation = generations.getAsLong();
    this.expiryNanos = nowNanos;
  }

  NodeIdentity getHead() {
    return head;
  }

  long getGeneration() {
    return generation;
  }

  void extendGrant(int leaseMs, long nowNanos) {
    expiryNanos =
        nowNanos + Math.max(expiryNanos - nowNanos, LeaseGrants.computeGrantNanos(leaseMs));
  }

  /** Returns when the leases of all earlier generations end, which no later reply extends. */
  long startGeneration() {
    generation = generations.getAsLong();
    return expiryNanos;
  }
}
