package io.chainlog.replication.health;

import io.chainlog.cluster.PeerNoise;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * The peers' delays of one kind that have ended by themselves, for {@link PeerNoise}. The delays of
 * one peer alone are no noise, because that peer may be faulty. Times are on the running clock of
 * {@link LocalDelays}.
 */
final class NoiseHistory {
  /** A delay counts for one or two such intervals. */
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(60);

  private final long negligibleNanos;

  /** The highest value of each delay that has not ended, by node id. */
  private final Map<String, Long> pendingDelaysNanos = new HashMap<>();

  // The longest delay by node id, in the present interval and in the last two.
  private Map<String, Long> currentDelaysNanos = new HashMap<>();
  private Map<String, Long> recentDelaysNanos = new HashMap<>();

  private long intervalStartNanos;
  private long lastEndNanos;

  NoiseHistory(long negligibleNanos) {
    this.negligibleNanos = negligibleNanos;
  }

  /** Records the present delay of a peer. One of at most 0 ends the previous one. */
  void recordDelay(String nodeId, long delayNanos, long nowNanos) {
    if (delayNanos > negligibleNanos) {
      pendingDelaysNanos.merge(nodeId, delayNanos, Math::max);
    } else if (delayNanos <= 0) {
      Long endedNanos = pendingDelaysNanos.remove(nodeId);
      if (endedNanos != null) {
        recordEndedDelay(nodeId, endedNanos, nowNanos);
      }
    }
  }

  void discardPendingDelay(String nodeId) {
    pendingDelaysNanos.remove(nodeId);
  }

  void handleTick(long nowNanos) {
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      recentDelaysNanos = currentDelaysNanos;
      currentDelaysNanos = new HashMap<>();
    }
  }

  /** Returns by how much the delays of two peers have exceeded {@code negligibleNanos}. */
  int computeNoiseMs() {
    long longestNanos = negligibleNanos;
    long secondLongestNanos = negligibleNanos;
    for (long delayNanos : recentDelaysNanos.values()) {
      secondLongestNanos = Math.clamp(delayNanos, secondLongestNanos, longestNanos);
      longestNanos = Math.max(longestNanos, delayNanos);
    }
    return (int) TimeUnit.NANOSECONDS.toMillis(secondLongestNanos - negligibleNanos);
  }

  private void recordEndedDelay(String nodeId, long delayNanos, long nowNanos) {
    // Delays that overlap have one cause, such as this node's link or a shared disk.
    boolean overlaps = nowNanos - lastEndNanos < delayNanos;
    lastEndNanos = nowNanos;
    // No tolerance would have outlasted a longer delay, so it was a fault.
    if (!overlaps && TimeUnit.NANOSECONDS.toMillis(delayNanos) < PeerNoise.MAX_TOLERATED_MS) {
      currentDelaysNanos.merge(nodeId, delayNanos, Math::max);
      recentDelaysNanos.merge(nodeId, delayNanos, Math::max);
    }
  }
}
