package io.chainlog.cluster;

/**
 * Lets one process outside the chain delete entries. It ends with that process, so neither a
 * restarted node nor a copy of its directory executes it.
 *
 * @param belowOffset the order covers no entry at or after this offset
 */
public record DeletionOrder(NodeIdentity target, Kind kind, long belowOffset) {
  /** What is deleted, and which confirmations the target needs when it executes the order. */
  public enum Kind {
    /** The replica, once {@code chainLength} active members confirm that they have its entries. */
    SURPLUS_REPLICA,
    /** The entries that it only copied, once one active member confirms that it has them. */
    PARTIAL_COPY,
    /** The replica, on an operator's command. No member has its entries. */
    DIVERGED_REPLICA
  }
}
