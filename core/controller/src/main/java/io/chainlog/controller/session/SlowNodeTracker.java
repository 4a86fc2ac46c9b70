package io.chainlog.controller.session;

import io.chainlog.cluster.NodeDelay;
import io.chainlog.controller.planning.NodeLoads;
import io.chainlog.controller.planning.Slowness;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogRecord;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds nodes that answer every heartbeat in time but keep delaying appends much more than the
 * other members of a chain. See {@code journal/slow-members.md}.
 */
final class SlowNodeTracker {
  /** The window over which nodes measure their delay. */
  private static final long CHECK_INTERVAL_MS = 1000;

  /** One stall can span two windows. */
  private static final int MIN_OUTLIER_COUNT = 3;

  private static final long MIN_EXCESS_MICROS = 20_000;
  private static final int MIN_RATIO = 3;

  /** A node without its role cannot show that it has recovered, so it is tried less and less. */
  private static final long FIRST_DURATION_MS = 20_000;

  private static final long MAX_DURATION_MS = 3_600_000;

  /** A node that loses its last head is a new outlier, because that may have been enough. */
  private record Outlier(String nodeId, Slowness slowness) {}

  private record Verdict(Slowness slowness, long durationMs, long endMs) {}

  private final ClusterState state;
  private final NodeRegistry registry;
  private final NodeLoads loads;
  private final Map<Outlier, Integer> outlierCounts = new HashMap<>();
  private final Map<String, Verdict> verdicts = new HashMap<>();
  private long checkTimeMs;

  SlowNodeTracker(ClusterState state, NodeRegistry registry, NodeLoads loads, long nowMs) {
    this.state = state;
    this.registry = registry;
    this.loads = loads;
    checkTimeMs = nowMs;
  }

  Slowness getSlowness(String nodeId, long nowMs) {
    Verdict verdict = verdicts.get(nodeId);
    return verdict == null || nowMs >= verdict.endMs() ? Slowness.NONE : verdict.slowness();
  }

  void handleTick(long nowMs) {
    if (nowMs - checkTimeMs < CHECK_INTERVAL_MS) {
      return;
    }
    checkTimeMs = nowMs;
    verdicts.values().removeIf(verdict -> nowMs - verdict.endMs() > MAX_DURATION_MS);
    var outliers = new LinkedHashSet<Outlier>();
    for (LogRecord log : state.getLogs()) {
      String nodeId = findOutlier(log, nowMs);
      if (nodeId != null) {
        boolean isHead = loads.countHeads(nodeId) > 0;
        outliers.add(new Outlier(nodeId, isHead ? Slowness.SLOW_HEAD : Slowness.SLOW_MEMBER));
      }
    }
    outlierCounts.keySet().retainAll(outliers);
    for (Outlier outlier : outliers) {
      if (outlierCounts.merge(outlier, 1, Integer::sum) >= MIN_OUTLIER_COUNT) {
        outlierCounts.remove(outlier);
        markSlow(outlier.nodeId(), outlier.slowness(), nowMs);
      }
    }
  }

  /** Returns the member that is much slower than all others, if every member's delay is known. */
  private @Nullable String findOutlier(LogRecord log, long nowMs) {
    String slowestId = null;
    long highestMicros = 0;
    long secondMicros = 0;
    for (String nodeId : log.getMemberIds()) {
      NodeSession session = registry.findSession(nodeId);
      if (session == null
          || registry.measureSilenceMs(session, nowMs) >= Timeouts.LIVE_MS
          || session.getPoll().delay().equals(NodeDelay.UNKNOWN)) {
        return null;
      }
      long micros = session.getPoll().delay().computeTotalMicros();
      secondMicros = Math.max(secondMicros, Math.min(highestMicros, micros));
      if (micros > highestMicros) {
        highestMicros = micros;
        slowestId = nodeId;
      }
    }
    return secondMicros > 0
            && highestMicros >= Math.max(MIN_RATIO * secondMicros, secondMicros + MIN_EXCESS_MICROS)
        ? slowestId
        : null;
  }

  private void markSlow(String nodeId, Slowness slowness, long nowMs) {
    Verdict previous = verdicts.get(nodeId);
    long durationMs;
    if (previous != null && nowMs < previous.endMs()) {
      durationMs = previous.durationMs();
    } else if (3 * (countSlowNodes(nowMs) + 1) <= state.getNodes().size()) {
      durationMs =
          previous == null
              ? FIRST_DURATION_MS
              : Math.min(2 * previous.durationMs(), MAX_DURATION_MS);
    } else {
      // The load of over a third of the nodes would make the others slow.
      return;
    }
    verdicts.put(nodeId, new Verdict(slowness, durationMs, nowMs + durationMs));
  }

  private long countSlowNodes(long nowMs) {
    return verdicts.values().stream().filter(verdict -> nowMs < verdict.endMs()).count();
  }
}
