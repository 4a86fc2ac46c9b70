package io.chainlog.client.core;

/** Unfinished work that {@link OperationScheduler} advances on events and as time passes. */
abstract class PendingOperation {
  static final long IDLE = -1;

  /** Owned by {@link OperationScheduler}. */
  boolean isListed;

  /**
   * Does whatever is possible now. It may be called at any time.
   *
   * @return the nanoseconds until the next call is needed, or {@link #IDLE} if no work remains
   */
  abstract long advanceState(long nowNanos);
}
