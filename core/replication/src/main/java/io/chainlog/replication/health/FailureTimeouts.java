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
  private final long timeoutNanos;
  private final long typicalNanos;

  private FailureTimeouts(long minimumNanos, long timeoutNanos, long typicalNanos) {
    this.minimumNanos = minimumNanos;
    this.timeoutNanos = timeoutNanos;
    this.typicalNanos = typicalNanos;
  }

  static FailureTimeouts createMinimum(long minimumNanos, long uptimeNanos) {
    return new FailureTimeouts(minimumNanos, minimumNanos, 0)
        .raiseTo(uptimeNanos < STARTUP_NANOS ? STARTUP_TAIL_NANOS : 0, 0);
  }

  /** Allows for healthy nodes that reach {@code tailNanos} every few seconds. */
  FailureTimeouts raiseTo(long tailNanos, long meanNanos) {
    return new FailureTimeouts(
        minimumNanos,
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

  /**
   * Noise raises the timeout, and its multiple must not keep a frozen head beyond the tolerance.
   */
  Severity classifySilence(long delayNanos) {
    Severity severity = classifyDelay(delayNanos);
    return severity == Severity.LATE
            && delayNanos >= timeoutNanos + STALLED_FACTOR * minimumNanos
            && TimeUnit.NANOSECONDS.toMillis(delayNanos) >= PeerNoise.MAX_TOLERATED_MS
        ? Severity.STALLED
        : severity;
  }

  Severity classifyDelay(long delayNanos) {
    if (delayNanos >= Math.max(MIN_FAILED_NANOS, FAILED_FACTOR * timeoutNanos)) {
      return Severity.FAILED;
    }
    if (delayNanos >= STALLED_FACTOR * timeoutNanos + minimumNanos) {
      return Severity.STALLED;
    }
    return delayNanos >= timeoutNanos ? Severity.LATE : Severity.NONE;
  }
}
