package io.chainlog.protocol;

/** The clock and the timers of one single-threaded state machine. */
public interface Scheduler {
  /**
   * Returns a monotonic time, of which only differences are meaningful. On a server it also
   * advances during a suspend.
   */
  long getMonotonicNanos();

  /** Returns milliseconds since 1970. No promise depends on this clock. */
  long getWallClockMillis();

  /** Runs {@code task} once on the state machine's thread, never inside this call. */
  void schedule(long delayNanos, Runnable task);
}
