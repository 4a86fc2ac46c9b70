package io.chainlog.controller.planning;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The heads and the running copies of each site. Nodes without a label have none. */
final class SiteLoads {
  /** All copies into a site share its links, so only one node in so many gets a planned one. */
  private static final int NODES_PER_PLANNED_COPY = 8;

  private static final int MIN_PLANNED_COPY_COUNT = 2;

  private final Map<String, Integer> nodeCounts = new HashMap<>();
  private final Map<String, Integer> headCounts = new HashMap<>();
  private final Map<String, Integer> copyCounts = new HashMap<>();

  SiteLoads(List<NodeView> nodes, NodeLoads loads) {
    for (NodeView node : nodes) {
      if (!node.isLost()) {
        addCount(nodeCounts, node, 1);
        addCount(headCounts, node, loads.countHeads(node.getId()));
        addCount(copyCounts, node, node.isLive() ? loads.getReservations(node.getId()).size() : 0);
      }
    }
  }

  /** Returns the heads in the site of {@code node}. */
  int countHeads(NodeView node) {
    return headCounts.getOrDefault(node.getSite(), 0);
  }

  void addHead(NodeView node) {
    addCount(headCounts, node, 1);
  }

  void addCopy(NodeView node) {
    addCount(copyCounts, node, 1);
  }

  /** A copy to a holder of most of the log, or of a small log, never waits. */
  boolean acceptsPlannedCopy(ChainView view, ReplicaView target) {
    int nodeCount = nodeCounts.getOrDefault(target.getSite(), 0);
    return view.isShortCopy(target)
        || copyCounts.getOrDefault(target.getSite(), 0)
            < Math.max(MIN_PLANNED_COPY_COUNT, nodeCount / NODES_PER_PLANNED_COPY);
  }

  private static void addCount(Map<String, Integer> counts, NodeView node, int count) {
    if (!node.getSite().isEmpty()) {
      counts.merge(node.getSite(), count, Integer::sum);
    }
  }
}
