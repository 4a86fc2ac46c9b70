package io.chainlog.simulator;

import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.ClusterStatus;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.simulator.cluster.Operator;
import io.chainlog.simulator.invariant.PromiseViolationError;
import io.chainlog.simulator.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;

/**
 * Requires that a log's epochs do not cycle unless members fail or nodes are drained. Only status
 * has an epoch's cause, so this is not part of {@code PlannersReachFixedPoint}.
 */
final class PlannedEpochCheck {
  private static final long CHECK_INTERVAL_NANOS = EventLoop.convertMillis(1000);
  private static final long WINDOW_MS = 1000;
  private static final int MAX_REPEAT_COUNT = 16;

  /** A drain causes up to three epochs for each log, so more between two checks explain repeats. */
  private static final int MAX_DRAIN_COUNT = 2;

  private final EventLoop loop;
  private final Operator operator;

  /** The recent joins and planned epochs after the last epoch of another kind, by log index. */
  private final Map<Integer, ArrayDeque<Reconfiguration>> plannedEpochs = new HashMap<>();

  private long lastSequence;
  private long lastDrainCount;

  PlannedEpochCheck(EventLoop loop, Operator operator) {
    this.loop = loop;
    this.operator = operator;
  }

  void checkPeriodically() {
    loop.schedule(CHECK_INTERVAL_NANOS, this::checkPeriodically);
    operator.sendRequest(
        new AdminRequest.GetStatus(lastSequence),
        response -> {
          if (response instanceof AdminResponse.Status(ClusterStatus status)) {
            checkStatus(status);
          }
        });
  }

  private void checkStatus(ClusterStatus status) {
    if (operator.getDrainCount() - lastDrainCount > MAX_DRAIN_COUNT) {
      plannedEpochs.clear();
    } else {
      status.changes().stream()
          .filter(change -> change.sequence() > lastSequence)
          .forEach(this::checkChange);
    }
    lastDrainCount = operator.getDrainCount();
    // A restore of the controllers lowers the sequence.
    lastSequence = status.counters().reconfigurations();
  }

  private void checkChange(Reconfiguration change) {
    ArrayDeque<Reconfiguration> recent =
        plannedEpochs.computeIfAbsent(change.log(), _ -> new ArrayDeque<>());
    if (change.kind() != Reconfiguration.Kind.PLANNED
        && change.kind() != Reconfiguration.Kind.JOIN) {
      recent.clear();
      return;
    }
    recent.removeIf(earlier -> Math.abs(change.timeMs() - earlier.timeMs()) > WINDOW_MS);
    recent.add(change);
    long repeatCount =
        recent.size() - recent.stream().map(Reconfiguration::members).distinct().count();
    if (repeatCount > MAX_REPEAT_COUNT) {
      throw new PromiseViolationError(
          "fixed point",
          "%d planned epochs repeated a chain within a second: %s"
              .formatted(repeatCount, recent.stream().map(Reconfiguration::reason).toList()));
    }
  }
}
