package io.chainlog.controller.planning;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.controller.state.CopyTarget;
import io.chainlog.controller.state.LogRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The replicas, heads and unfinished copies of each node, as they will be after planned moves. */
public final class NodeLoads {
  private final Map<String, Integer> replicaCounts = new HashMap<>();
  private final Map<String, Integer> headCounts = new HashMap<>();
  private final Map<String, Integer> copyCounts = new HashMap<>();

  /** By node id and log id. */
  private final Map<String, Map<Integer, Long>> reservedBytes = new HashMap<>();

  /** The counts to which those of this object are added, or null. */
  private @Nullable NodeLoads base;

  public NodeLoads(List<LogRecord> logs) {
    logs.forEach(log -> addLog(log, 1));
  }

  /** Adds the log's share, or with a {@code weight} of -1 subtracts it. */
  public void addLog(LogRecord log, int weight) {
    var nodeIds = new TreeSet<>(log.getMemberIds());
    for (ChainMember member : log.chain().members()) {
      if (member.state() == ChainMember.State.SYNCING) {
        addCopies(member.identity().nodeId(), weight);
      }
    }
    for (NodeIdentity learner : log.chain().learners()) {
      addCopies(learner.nodeId(), weight);
      nodeIds.add(learner.nodeId());
    }
    for (CopyTarget target : log.copyTargets()) {
      reservedBytes
          .computeIfAbsent(target.nodeId(), _ -> new HashMap<>())
          .merge(
              log.chain().logId(),
              weight * target.reservedBytes(),
              (old, added) -> old + added == 0 ? null : old + added);
    }
    if (log.move() != null) {
      nodeIds.remove(log.move().sourceNode());
      nodeIds.add(log.move().targetNode());
    }
    nodeIds.forEach(nodeId -> addReplicas(nodeId, weight));
    addHead(log, weight);
  }

  void addHead(LogRecord log, int weight) {
    if (!log.isFenced()) {
      addHeads(log.getMemberIds().getFirst(), weight);
    }
  }

  /** Returns a view of these counts that can count tentative choices without changing them. */
  public NodeLoads createOverlay() {
    var overlay = new NodeLoads(List.of());
    overlay.base = this;
    return overlay;
  }

  public int countReplicas(String nodeId) {
    return replicaCounts.getOrDefault(nodeId, 0) + (base == null ? 0 : base.countReplicas(nodeId));
  }

  public int countHeads(String nodeId) {
    return headCounts.getOrDefault(nodeId, 0) + (base == null ? 0 : base.countHeads(nodeId));
  }

  /** Returns the committed reservations on a node, by log id. */
  Map<Integer, Long> getReservations(String nodeId) {
    return base == null
        ? reservedBytes.getOrDefault(nodeId, Map.of())
        : base.getReservations(nodeId);
  }

  int countCopies(String nodeId) {
    return copyCounts.getOrDefault(nodeId, 0) + (base == null ? 0 : base.countCopies(nodeId));
  }

  void addReplicas(String nodeId, int count) {
    replicaCounts.merge(nodeId, count, Integer::sum);
  }

  void addHeads(String nodeId, int count) {
    headCounts.merge(nodeId, count, Integer::sum);
  }

  void addCopies(String nodeId, int count) {
    copyCounts.merge(nodeId, count, Integer::sum);
  }
}
