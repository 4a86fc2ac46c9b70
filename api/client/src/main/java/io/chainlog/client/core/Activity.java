package io.chainlog.client.core;

/** Unfinished work that {@link ActivityScheduler} advances on events and as time passes. */
abstract class Activity {
  static final long IDLE = -1;

  /** Owned by {@link ActivityScheduler}. */
  boolean isListed;

  /**
   * Does whatever is possible now. It may be called at any time.
   *
   * @return the nanoseconds until the next call is needed, or {@link #IDLE} if no work remains
   */
  abstract long advanceState(long nowNanos);
}
