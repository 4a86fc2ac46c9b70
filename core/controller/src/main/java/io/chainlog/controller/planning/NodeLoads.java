package io.chainlog.controller.planning;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.controller.state.CopyTarget;
import io.chainlog.controller.state.LogRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The roles, work, bytes and copies of each node, as they will be after planned moves. */
public final class NodeLoads {
  /** A replica is a member or a learner. */
  private static final class Totals {
    long replicaCount;
    long learnerCount;
    long headCount;
    long copyCount;
    long replicaWork;
    long headWork;
    long storedBytes;
  }

  private final Map<String, Totals> totalsByNode = new HashMap<>();
  private final Map<Integer, LogLoad> logLoads = new HashMap<>();

  /** By node id and log id. */
  private final Map<String, Map<Integer, Long>> reservedBytes = new HashMap<>();

  private Set<String> overcommittedNodeIds = Set.of();

  /** The totals to which those of this object are added, or null. */
  private @Nullable NodeLoads base;

  public NodeLoads(List<LogRecord> logs) {
    logs.forEach(log -> addLog(log, 1));
  }

  /** Adds the log's share, or with a {@code weight} of -1 subtracts it. */
  public void addLog(LogRecord log, int weight) {
    int logId = log.chain().logId();
    var memberIds = new TreeSet<>(log.getMemberIds());
    if (log.move() != null) {
      memberIds.remove(log.move().sourceNode());
      memberIds.add(log.move().targetNode());
    }
    memberIds.forEach(nodeId -> addMember(nodeId, logId, weight));
    for (ChainMember member : log.chain().members()) {
      if (member.state() == ChainMember.State.SYNCING) {
        addCopies(member.identity().nodeId(), weight);
      }
    }
    for (NodeIdentity learner : log.chain().learners()) {
      if (log.findCopyTarget(learner) != null) {
        addCopies(learner.nodeId(), weight);
      }
      if (!memberIds.contains(learner.nodeId())) {
        addLearner(learner.nodeId(), logId, weight);
      }
    }
    for (CopyTarget target : log.copyTargets()) {
      reservedBytes
          .computeIfAbsent(target.nodeId(), _ -> new HashMap<>())
          .merge(
              logId,
              weight * target.reservedBytes(),
              (old, added) -> old + added == 0 ? null : old + added);
    }
    addHead(log, weight);
  }

  /** Replaces the load of a log that was added as {@code log}. */
  public void setLogLoad(LogRecord log, LogLoad load) {
    if (!load.equals(getLogLoad(log.chain().logId()))) {
      addLog(log, -1);
      logLoads.put(log.chain().logId(), load);
      addLog(log, 1);
    }
  }

  public void removeLog(LogRecord log) {
    addLog(log, -1);
    logLoads.remove(log.chain().logId());
  }

  public void setOvercommittedNodes(Set<String> nodeIds) {
    overcommittedNodeIds = nodeIds;
  }

  /** Returns a view of these totals that can count tentative choices without changing them. */
  public NodeLoads createOverlay() {
    var overlay = new NodeLoads(List.of());
    overlay.base = this;
    return overlay;
  }

  LogLoad getLogLoad(int logId) {
    return base == null ? logLoads.getOrDefault(logId, LogLoad.NONE) : base.getLogLoad(logId);
  }

  /** Returns whether the node has recently been saturated for long while it held a learner. */
  boolean isOvercommitted(String nodeId) {
    return base == null ? overcommittedNodeIds.contains(nodeId) : base.isOvercommitted(nodeId);
  }

  /** Returns the committed reservations on a node, by log id. */
  Map<Integer, Long> getReservations(String nodeId) {
    return base == null
        ? reservedBytes.getOrDefault(nodeId, Map.of())
        : base.getReservations(nodeId);
  }

  public int countReplicas(String nodeId) {
    return (int) sumTotal(nodeId, totals -> totals.replicaCount);
  }

  public int countLearners(String nodeId) {
    return (int) sumTotal(nodeId, totals -> totals.learnerCount);
  }

  int countMembers(String nodeId) {
    return countReplicas(nodeId) - countLearners(nodeId);
  }

  public int countHeads(String nodeId) {
    return (int) sumTotal(nodeId, totals -> totals.headCount);
  }

  int countCopies(String nodeId) {
    return (int) sumTotal(nodeId, totals -> totals.copyCount);
  }

  /** Returns the node's work if it were the head of no log. */
  long getReplicaWork(String nodeId) {
    return sumTotal(nodeId, totals -> totals.replicaWork);
  }

  long getWork(String nodeId) {
    return sumTotal(nodeId, totals -> totals.replicaWork + totals.headWork);
  }

  /** Returns the node's work per core with {@code addedWork}. */
  double computeWorkPerCore(NodeView node, long addedWork) {
    return (double) (getWork(node.getId()) + addedWork) / node.getCoreCount();
  }

  /** Returns the size of the node's replicas once their copies have ended. */
  long getStoredBytes(String nodeId) {
    return sumTotal(nodeId, totals -> totals.storedBytes);
  }

  void addMember(String nodeId, int logId, int weight) {
    LogLoad load = getLogLoad(logId);
    Totals totals = editTotals(nodeId);
    totals.replicaCount += weight;
    totals.replicaWork += weight * load.work();
    totals.storedBytes += weight * load.storedBytes();
  }

  void addLearner(String nodeId, int logId, int weight) {
    addMember(nodeId, logId, weight);
    editTotals(nodeId).learnerCount += weight;
  }

  void addHead(LogRecord log, int weight) {
    if (!log.isFenced()) {
      addHead(log.getMemberIds().getFirst(), log.chain().logId(), weight);
    }
  }

  void addHead(String nodeId, int logId, int weight) {
    Totals totals = editTotals(nodeId);
    totals.headCount += weight;
    totals.headWork += weight * getLogLoad(logId).getHeadWork();
  }

  void addCopies(String nodeId, int count) {
    editTotals(nodeId).copyCount += count;
  }

  private Totals editTotals(String nodeId) {
    return totalsByNode.computeIfAbsent(nodeId, _ -> new Totals());
  }

  private long sumTotal(String nodeId, ToLongFunction<Totals> field) {
    Totals totals = totalsByNode.get(nodeId);
    return (totals == null ? 0 : field.applyAsLong(totals))
        + (base == null ? 0 : base.sumTotal(nodeId, field));
  }
}
