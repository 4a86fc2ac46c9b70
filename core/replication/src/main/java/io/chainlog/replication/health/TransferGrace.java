package io.chainlog.replication.health;

/**
 * The part of one peer's delay that transfers explain. Times are on the running clock of {@link
 * LocalDelays}.
 */
final class TransferGrace {
  private static final long NEVER = -1;

  private long blockedEndNanos;
  private long sharedQueueNanos;
  private long sharedQueueEndNanos;
  private long progressNanos = NEVER;

  /** A transfer between this node and the peer has progressed. Probes wait behind all of it. */
  void recordDirectProgress(long graceNanos, long nowNanos) {
    blockedEndNanos = Math.max(blockedEndNanos, nowNanos + graceNanos);
    progressNanos = nowNanos;
  }

  /** A transfer between the peer and a third node has progressed. */
  void recordRemoteProgress(long graceNanos, long nowNanos) {
    recordSharedQueue(graceNanos, nowNanos);
    progressNanos = nowNanos;
  }

  /** Probes may share the queue of a network interface with a transfer on another connection. */
  void recordSharedQueue(long graceNanos, long nowNanos) {
    if (nowNanos + graceNanos > sharedQueueEndNanos) {
      sharedQueueNanos = graceNanos;
      sharedQueueEndNanos = nowNanos + graceNanos;
    }
  }

  /** Returns the time until which probes may wait behind a frame, and not for the peer. */
  long getBlockedEndNanos() {
    return blockedEndNanos;
  }

  long getDiscountNanos(long nowNanos) {
    return nowNanos < sharedQueueEndNanos ? sharedQueueNanos : 0;
  }

  long measureTimeSinceProgressNanos(long nowNanos) {
    return progressNanos == NEVER ? Long.MAX_VALUE : nowNanos - progressNanos;
  }
}
