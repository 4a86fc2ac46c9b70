package io.chainlog.controller.session;

/**
 * Backs off the reconfigurations of one log while they gain nothing. A change that another one
 * follows soon has not removed its cause, so the cause is load or something that all members share.
 * Each further change then only adds a backlog. See {@code docs/failure-detection.md}.
 */
final class ReconfigurationBudget {
  /** A change has helped if the log needs no other for this long, plus its backoff, after that. */
  private static final long SUCCESS_MS = 10_000;

  private static final long MIN_BACKOFF_MS = 1000;
  private static final long MAX_BACKOFF_MS = 300_000;
  private static final int GROWTH_FACTOR = 4;

  private long backoffMs;
  private long backoffEndMs = Long.MIN_VALUE;

  /** Records an epoch that removed a running member, or moved the role of a running head. */
  void recordChange(long nowMs) {
    boolean isRepeated = nowMs < backoffEndMs + SUCCESS_MS + backoffMs;
    backoffMs =
        isRepeated ? Math.clamp(GROWTH_FACTOR * backoffMs, MIN_BACKOFF_MS, MAX_BACKOFF_MS) : 0;
    backoffEndMs = nowMs + backoffMs;
  }

  /** Returns the whole length of the present backoff, or 0 if it has ended. */
  long getBackoffMs(long nowMs) {
    return nowMs < backoffEndMs ? backoffMs : 0;
  }
}
