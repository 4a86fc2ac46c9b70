package io.chainlog.transport.security;

import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * The time by which credentials expire: the cluster time once it is known, because any one wall
 * clock may be wrong, and until then the process's wall clock. Thread-safe.
 */
public final class CredentialClock {
  private static final long UNKNOWN = Long.MIN_VALUE;

  /** {@code isTrusted} says whether a refusal that depends on {@code time} is final. */
  record Reading(Instant time, boolean isTrusted) {}

  /** The cluster time minus the monotonic time. */
  private volatile long offsetMs = UNKNOWN;

  private volatile boolean trustsWallClock = true;

  /** For a process that will call {@link #recordClusterTime}. */
  public void distrustWallClock() {
    trustsWallClock = false;
  }

  public void recordClusterTime(long timeMs) {
    offsetMs = timeMs - readMonotonicMs();
  }

  Reading readTime() {
    long currentOffsetMs = offsetMs;
    return currentOffsetMs == UNKNOWN
        ? new Reading(Instant.now(), trustsWallClock)
        : new Reading(Instant.ofEpochMilli(readMonotonicMs() + currentOffsetMs), true);
  }

  private static long readMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }
}
