package io.chainlog.controller;

import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import java.util.HashMap;
import java.util.Map;

/**
 * Spreads the recoveries of logs that continue after a restore. Such a gap has over 10,000 batches,
 * which every member holds in memory until all have committed. A hundred at once exhaust a small
 * heap.
 */
final class GapPacer {
  /** 1,024 batches. */
  private static final long MIN_PACED_OFFSET_COUNT = 1024L * Integer.MAX_VALUE;

  private static final int MIN_CONCURRENT_COUNT = 4;

  /** An epoch that takes longer has another problem, which must not stop the other logs. */
  private static final long TIMEOUT_MS = 5_000;

  private final ClusterState state;
  private final Map<Integer, Long> startTimesByLogId = new HashMap<>();

  GapPacer(ClusterState state) {
    this.state = state;
  }

  /** Returns false if {@code next} must be planned again later. */
  boolean admitChange(ChainView view, LogRecord next, long nowMs) {
    if (!view.log().isFenced()
        || next.isFenced()
        || next.findGapEndOffset() - view.getCommitOffset() < MIN_PACED_OFFSET_COUNT) {
      return true;
    }
    startTimesByLogId
        .entrySet()
        .removeIf(
            start ->
                nowMs - start.getValue() >= TIMEOUT_MS
                    || !state.hasLog(start.getKey())
                    || state.getLog(start.getKey()).isActive());
    int logId = next.chain().logId();
    if (!startTimesByLogId.containsKey(logId)
        && startTimesByLogId.size() >= Math.max(MIN_CONCURRENT_COUNT, state.countExpectedNodes())) {
      return false;
    }
    startTimesByLogId.putIfAbsent(logId, nowMs);
    return true;
  }
}
