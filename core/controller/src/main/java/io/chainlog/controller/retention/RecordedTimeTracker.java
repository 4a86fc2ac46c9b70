package io.chainlog.controller.retention;

import io.chainlog.cluster.ClusterTime;
import org.jspecify.annotations.Nullable;

/**
 * Relates the cluster time in applied commands to this process's monotonic clock, so that it knows
 * that time after an election or a tie of any duration, while the recorded time stands still.
 */
public final class RecordedTimeTracker {
  /** A replay of old commands does not keep one offset for this long. */
  private static final long CONFIRMATION_MS = 2000;

  private @Nullable Long candidateOffsetMs;
  private long candidateStartMs;
  private @Nullable Long offsetMs;

  /** Follows a command that records {@code timeMs}. {@code nowMs} is the monotonic time. */
  public void recordTime(long timeMs, long nowMs) {
    if (candidateOffsetMs == null
        || Math.abs(timeMs - nowMs - candidateOffsetMs) > ClusterTime.MAX_SKEW_MS) {
      candidateOffsetMs = timeMs - nowMs;
      candidateStartMs = nowMs;
    } else if (nowMs - candidateStartMs >= CONFIRMATION_MS) {
      offsetMs = timeMs - nowMs;
    }
  }

  /** Returns the cluster time minus the monotonic time, or null if this process has seen none. */
  @Nullable Long findOffsetMs() {
    return offsetMs;
  }
}
