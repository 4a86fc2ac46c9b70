package io.chainlog.client.queue;

import java.util.concurrent.TimeUnit;

/** The exponential backoff after a refusal that only an operator can correct. */
final class RetryTimer {
  private static final long BASE_DELAY_MS = 100;
  private static final long MAX_DELAY_MS = 30_000;

  private long nextDelayMs = BASE_DELAY_MS;
  private long deadlineNanos = System.nanoTime();

  /** Returns the delay in milliseconds. */
  long startBackoff() {
    long delayMs = nextDelayMs;
    nextDelayMs = Math.min(2 * delayMs, MAX_DELAY_MS);
    deadlineNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs);
    return delayMs;
  }

  void resetBackoff() {
    nextDelayMs = BASE_DELAY_MS;
    deadlineNanos = System.nanoTime();
  }

  /** Returns a value of 0 or less once the delay has passed. */
  long getRemainingNanos() {
    return deadlineNanos - System.nanoTime();
  }
}
