package io.chainlog.controller.planning;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.controller.state.LogRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;

/** The replicas, heads and unfinished copies of each node, as they will be after planned moves. */
public final class NodeLoads {
  private final Map<String, Integer> replicaCounts = new HashMap<>();
  private final Map<String, Integer> headCounts = new HashMap<>();
  private final Map<String, Integer> copyCounts = new HashMap<>();

  public NodeLoads(List<LogRecord> logs) {
    for (LogRecord log : logs) {
      var nodeIds = new TreeSet<>(log.getMemberIds());
      for (ChainMember member : log.chain().members()) {
        if (member.state() == ChainMember.State.SYNCING) {
          addCopy(member.identity().nodeId());
        }
      }
      for (NodeIdentity learner : log.chain().learners()) {
        addCopy(learner.nodeId());
        nodeIds.add(learner.nodeId());
      }
      if (log.move() != null) {
        nodeIds.remove(log.move().sourceNode());
        nodeIds.add(log.move().targetNode());
      }
      nodeIds.forEach(nodeId -> addReplicas(nodeId, 1));
      if (!log.isFenced()) {
        addHeads(log.getMemberIds().getFirst(), 1);
      }
    }
  }

  /** Returns a copy that can count tentative choices. */
  public NodeLoads copyLoads() {
    var copy = new NodeLoads(List.of());
    copy.replicaCounts.putAll(replicaCounts);
    copy.headCounts.putAll(headCounts);
    copy.copyCounts.putAll(copyCounts);
    return copy;
  }

  public int countReplicas(String nodeId) {
    return replicaCounts.getOrDefault(nodeId, 0);
  }

  public int countHeads(String nodeId) {
    return headCounts.getOrDefault(nodeId, 0);
  }

  int countCopies(String nodeId) {
    return copyCounts.getOrDefault(nodeId, 0);
  }

  void addReplicas(String nodeId, int count) {
    replicaCounts.merge(nodeId, count, Integer::sum);
  }

  void addHeads(String nodeId, int count) {
    headCounts.merge(nodeId, count, Integer::sum);
  }

  void addCopy(String nodeId) {
    copyCounts.merge(nodeId, 1, Integer::sum);
  }
}
