package io.chainlog.controller.planning;

import java.util.HashMap;
import java.util.Map;

/**
 * Spreads the new replicas of each node over time. A new replica costs its node and its source a
 * checkpoint, an import of request ids and a copy, and hundreds at once delay every append on both.
 * Where a failure leaves each node only a few, it delays none. See {@code
 * journal/many-logs-failover.md}.
 */
public final class RecruitmentPacer {
  private static final long INTERVAL_MS = 50;
  private static final int BURST_COUNT = 4;

  /** By node id: the time at which the node's intervals so far have all ended. */
  private final Map<String, Long> endTimesMs = new HashMap<>();

  /** Returns whether the node may get a new replica now, and if so counts it. */
  public boolean tryRecruit(String nodeId, long nowMs) {
    long endTimeMs = Math.max(nowMs, endTimesMs.getOrDefault(nodeId, nowMs)) + INTERVAL_MS;
    if (endTimeMs - nowMs > BURST_COUNT * INTERVAL_MS) {
      return false;
    }
    endTimesMs.put(nodeId, endTimeMs);
    return true;
  }
}
