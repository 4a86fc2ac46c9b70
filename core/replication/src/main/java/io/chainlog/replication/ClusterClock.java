package io.chainlog.replication;

import io.chainlog.cluster.ClusterTime;
import io.chainlog.protocol.Scheduler;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * A node's reading of the {@link ClusterTime}, extrapolated from poll replies with its monotonic
 * clock. The node's own wall clock counts only while it agrees with that.
 */
public final class ClusterClock {
  /**
   * Fewer than three hosts may share one wrong clock, so their step counts only after this time.
   */
  private static final long STEP_DELAY_MS = 10_000;

  private final Scheduler scheduler;

  /** A lower bound of the cluster time minus the monotonic time: replies only arrive late. */
  private long offsetMs;

  /** The most hosts that have confirmed {@code offsetMs}, or 0 before the first reply. */
  private int hostCount;

  /** When the replies began to show a step, or null while they show none. */
  private @Nullable Long stepStartMs;

  private boolean isConfirmed;

  /** Whether all hosts have voted without a result, so that waiting gains nothing. */
  private boolean isTieFinal;

  public ClusterClock(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Records the time in a reply that the leader made at most {@code maxAgeMs} ago. */
  public void recordTime(ClusterTime time, long maxAgeMs) {
    isTieFinal = time.equals(ClusterTime.UNKNOWN);
    long nowMs = readMonotonicMs();
    long stepMs = time.timeMs() - nowMs - offsetMs;
    boolean isStep =
        stepMs > ClusterTime.MAX_SKEW_MS || stepMs + maxAgeMs < -ClusterTime.MAX_SKEW_MS;
    long startMs = Objects.requireNonNullElse(stepStartMs, nowMs);
    isConfirmed =
        time.isKnown()
            && (!isStep
                || time.hostCount() > hostCount
                || time.hostCount() == ClusterTime.QUORUM
                || nowMs - startMs >= STEP_DELAY_MS);
    stepStartMs = time.isKnown() && !isConfirmed ? startMs : null;
    if (isConfirmed) {
      offsetMs += isStep ? stepMs : Math.clamp(0, stepMs, stepMs + maxAgeMs);
      hostCount = isStep ? time.hostCount() : Math.max(hostCount, time.hostCount());
    }
  }

  /**
   * The timestamps of a log never fall, so one from an unchecked clock could move all later ones.
   */
  public boolean canAssignTimestamps() {
    return hostCount > 0 || isTieFinal;
  }

  /** Returns the time for a new batch, in milliseconds since 1970. */
  public long readTimestampMs() {
    long wallClockMs = scheduler.getWallClockMillis();
    return hostCount == 0 || isNearClusterTime(wallClockMs)
        ? wallClockMs
        : readMonotonicMs() + offsetMs;
  }

  /** See {@link io.chainlog.cluster.Poll#clockSteady}. */
  public boolean isWallClockSteady() {
    return hostCount > 1 && isNearClusterTime(scheduler.getWallClockMillis());
  }

  private boolean isNearClusterTime(long timeMs) {
    return Math.abs(timeMs - readMonotonicMs() - offsetMs) <= ClusterTime.MAX_SKEW_MS;
  }

  /** Returns the cluster time, unless the last reply did not confirm it. */
  public OptionalLong findConfirmedTimeMs() {
    return isConfirmed ? OptionalLong.of(readMonotonicMs() + offsetMs) : OptionalLong.empty();
  }

  private long readMonotonicMs() {
    return Math.floorDiv(scheduler.getMonotonicNanos(), 1_000_000);
  }
}
