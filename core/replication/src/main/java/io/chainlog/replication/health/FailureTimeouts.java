package io.chainlog.replication.health;

import io.chainlog.cluster.PeerNoise;
import io.chainlog.cluster.Suspicion.Severity;
import java.util.concurrent.TimeUnit;

/**
 * Derives every threshold of failure detection from one timeout, which follows the measured delays
 * and is at least the operator's {@code failure-timeout}. Safety depends on none of them.
 */
public final class FailureTimeouts {
  public static final long DEFAULT_MINIMUM_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  /** With this timeout a member is {@code STALLED} after about 1 s. */
  public static final long MAXIMUM_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int TAIL_FACTOR = 2;
  private static final int STALLED_FACTOR = 2;
  private static final int FAILED_FACTOR = 6;
  private static final int SLOW_FACTOR = 3;

  /** Longer than a reconnect, and than Linux's minimum retransmission timeout of 200 ms. */
  private static final long MIN_FAILED_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** A new process is slow until its code is compiled, and so are peers that started with it. */
  private static final long STARTUP_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long STARTUP_TAIL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final long minimumNanos;

  /** The timeout without any measured delay. */
  private final long baseNanos;

  private final long timeoutNanos;
  private final long typicalNanos;

  private FailureTimeouts(long minimumNanos, long baseNanos, long timeoutNanos, long typicalNanos) {
    this.baseNanos = baseNanos;
    this.minimumNanos = minimumNanos;
    this.timeoutNanos = timeoutNanos;
    this.typicalNanos = typicalNanos;
  }

  static FailureTimeouts createMinimum(long minimumNanos, long uptimeNanos) {
    long baseNanos =
        Math.max(minimumNanos, uptimeNanos < STARTUP_NANOS ? TAIL_FACTOR * STARTUP_TAIL_NANOS : 0);
    return new FailureTimeouts(minimumNanos, baseNanos, baseNanos, 0);
  }

  /** Allows for healthy nodes that reach {@code tailNanos} every few seconds. */
  FailureTimeouts raiseTo(long tailNanos, long meanNanos) {
    return new FailureTimeouts(
        minimumNanos,
        baseNanos,
        Math.clamp(TAIL_FACTOR * tailNanos, timeoutNanos, MAXIMUM_NANOS),
        Math.max(typicalNanos, meanNanos));
  }

  public long getTimeoutNanos() {
    return timeoutNanos;
  }

  /** A shorter lease gains nothing, because the controllers take as long to replace a head. */
  public long getMinimumLeaseNanos() {
    return 2 * minimumNanos;
  }

  long getProbeIntervalNanos() {
    return timeoutNanos / 2;
  }

  /** Returns the delay above which a peer with the round trip {@code baselineNanos} is slow. */
  long computeSlowThresholdNanos(long baselineNanos) {
    return SLOW_FACTOR * typicalNanos + Math.max(minimumNanos, baselineNanos) / 2;
  }

  Severity classifyDelay(long delayNanos) {
    if (delayNanos >= Math.max(MIN_FAILED_NANOS, FAILED_FACTOR * timeoutNanos)) {
      return Severity.FAILED;
    }
    if (delayNanos >= computeStalledNanos()) {
      return Severity.STALLED;
    }
    return delayNanos >= timeoutNanos ? Severity.LATE : Severity.NONE;
  }

  /**
   * Beyond the longest tolerance, the part of the timeout that noise has added counts only once.
   */
  private long computeStalledNanos() {
    return Math.min(
        STALLED_FACTOR * timeoutNanos + minimumNanos,
        Math.max(
            TimeUnit.MILLISECONDS.toNanos(PeerNoise.MAX_TOLERATED_MS),
            timeoutNanos + baseNanos + minimumNanos));
  }
}
