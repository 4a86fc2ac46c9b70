package io.chainlog.controller.session;

import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.LogLoad;
import io.chainlog.controller.planning.NodeLoads;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.ReplicaView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The leader's memory of the logs' work and of saturated nodes, which it puts in the loads. */
final class LoadTracker {
  private static final long MIN_SAMPLE_INTERVAL_MS = 500;

  /** Much longer than a failover, during which a log reports no appends. */
  private static final double AVERAGING_MS = 10_000;

  /** Longer than the backlog of a burst or of a pause. */
  private static final long LASTING_BACKLOG_MS = 3000;

  /** How long after a move from a saturated node the head makes no second one. */
  private static final long SATURATION_MOVE_MS = TimeUnit.MINUTES.toMillis(10);

  /** Longer than a reconnect of all clients, and leaves the heads time to move first. */
  private static final long LASTING_SATURATION_MS = 30_000;

  /** One daily peak, so that standbys are not copied each night and deleted each day. */
  private static final long OVERCOMMITMENT_MS = TimeUnit.HOURS.toMillis(25);

  private static final class History {
    double work;
    long sampleTimeMs;
    long quietTimeMs;
    long drainedTimeMs;
    OptionalLong saturationMoveTimeMs = OptionalLong.empty();

    History(long work, long nowMs) {
      this.work = (double) work;
      sampleTimeMs = nowMs - MIN_SAMPLE_INTERVAL_MS;
      quietTimeMs = nowMs;
      drainedTimeMs = nowMs;
    }

    boolean hasLastingBacklog() {
      return sampleTimeMs - drainedTimeMs >= LASTING_BACKLOG_MS;
    }
  }

  private final NodeLoads loads;
  private final Map<Integer, History> histories = new HashMap<>();

  /** By node id. */
  private final Map<String, Long> saturationStartTimesMs = new HashMap<>();

  private final Map<String, Long> overcommitmentTimesMs = new HashMap<>();

  LoadTracker(NodeLoads loads) {
    this.loads = loads;
  }

  void recordView(ChainView view, long nowMs) {
    OptionalLong work =
        view.getRegisteredMembers().stream()
            .filter(member -> member.node().isLive())
            .map(ReplicaView::report)
            .filter(Objects::nonNull)
            .mapToLong(LogLoad::measureWork)
            .max();
    if (work.isEmpty()) {
      return;
    }
    History history =
        histories.computeIfAbsent(
            view.getChain().logId(), _ -> new History(work.getAsLong(), nowMs));
    if (!view.hasBacklog()) {
      history.drainedTimeMs = nowMs;
    }
    long elapsedMs = nowMs - history.sampleTimeMs;
    if (elapsedMs < MIN_SAMPLE_INTERVAL_MS) {
      return;
    }
    history.sampleTimeMs = nowMs;
    history.work +=
        (1 - Math.exp((double) -elapsedMs / AVERAGING_MS))
            * ((double) work.getAsLong() - history.work);
    if (history.work < LogLoad.MIN_SIGNIFICANT_WORK) {
      history.quietTimeMs = nowMs;
    }
    loads.setLogLoad(
        view.log(),
        new LogLoad(
            Math.round(history.work),
            view.getLogBytes(),
            nowMs - history.quietTimeMs,
            history.hasLastingBacklog(),
            history.saturationMoveTimeMs.stream()
                .anyMatch(timeMs -> nowMs - timeMs < SATURATION_MOVE_MS)));
  }

  /** Records a handover that no failure has caused. */
  void recordHandover(int logId, NodeView formerHead, long nowMs) {
    History history = histories.get(logId);
    if (history != null && (formerHead.isSaturated() || history.hasLastingBacklog())) {
      history.saturationMoveTimeMs = OptionalLong.of(nowMs);
    }
  }

  void recordNodes(List<NodeView> nodes, long nowMs) {
    for (NodeView node : nodes) {
      if (!node.isLive() || !node.isSaturated()) {
        saturationStartTimesMs.remove(node.getId());
      } else if (nowMs - saturationStartTimesMs.computeIfAbsent(node.getId(), _ -> nowMs)
              >= LASTING_SATURATION_MS
          && loads.countLearners(node.getId()) > 0) {
        overcommitmentTimesMs.put(node.getId(), nowMs);
      }
    }
    overcommitmentTimesMs.values().removeIf(timeMs -> nowMs - timeMs >= OVERCOMMITMENT_MS);
    loads.setOvercommittedNodes(Set.copyOf(overcommitmentTimesMs.keySet()));
  }

  void removeLog(int logId) {
    histories.remove(logId);
  }
}
