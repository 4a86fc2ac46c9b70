package io.chainlog.transport.security;

import io.chainlog.linux.BootClock;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * The time by which credentials expire: the cluster time once it is known, because any one wall
 * clock may be wrong, and until then the process's wall clock. Thread-safe.
 */
public final class CredentialClock {
  private static final long UNKNOWN = Long.MIN_VALUE;

  /** {@code isTrusted} says whether a refusal that depends on {@code time} is final. */
  record Reading(Instant time, boolean isTrusted) {}

  interface CertificateCheck {
    void checkAt(Instant time) throws CertificateException;
  }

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

  public OptionalLong findClusterTimeMs() {
    long currentOffsetMs = offsetMs;
    return currentOffsetMs == UNKNOWN
        ? OptionalLong.empty()
        : OptionalLong.of(readMonotonicMs() + currentOffsetMs);
  }

  Reading readTime() {
    OptionalLong timeMs = findClusterTimeMs();
    return timeMs.isEmpty()
        ? new Reading(Instant.now(), trustsWallClock)
        : new Reading(Instant.ofEpochMilli(timeMs.getAsLong()), true);
  }

  /**
   * Passes if {@code check} does by the wall clock or by the cluster time. The cluster time alone
   * would not do: if it is wrong, its correction needs connections.
   */
  void checkAtEitherTime(CertificateCheck check) throws CertificateException {
    try {
      check.checkAt(Instant.now());
    } catch (CertificateException _) {
      check.checkAt(readTime().time());
    }
  }

  private static long readMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(BootClock.getNanos());
  }
}
