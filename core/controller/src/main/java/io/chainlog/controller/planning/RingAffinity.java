package io.chainlog.controller.planning;

import java.util.List;

/**
 * Keeps replacements and standbys next to their chain in the {@link NodeRing}, as far as the nodes'
 * loads allow. The logs of one chain then choose the same node, and add one link between them.
 */
final class RingAffinity {
  /** With fewer replicas on a node, few logs would share a link, and even loads matter more. */
  static final int MIN_MEAN_REPLICA_COUNT = 6;

  /** With more replicas on a node for each node of the cluster, every link is shared anyway. */
  private static final int MAX_REPLICAS_PER_LINK = 2;

  /** A node that replaces a member or is a standby in one of its chains gains a third. */
  private static final double MAX_LOAD_TO_MEAN_RATIO = 1.4;

  /** A node with less, such as a spare or a new one, is filled first wherever it is. */
  private static final double MIN_COUNT_TO_MEAN_RATIO = 0.5;

  /** More simultaneous copies delay a node's other logs, so further repairs go to the next node. */
  private static final int MAX_COPY_COUNT = 2;

  private final Placement placement;
  private final NodeLoads loads;
  private final int nodeCount;
  private final double meanReplicaCount;
  private final double meanWorkPerCore;

  RingAffinity(Placement placement) {
    this.placement = placement;
    loads = placement.getLoads();
    List<NodeView> nodes = placement.getNodes().stream().filter(NodeView::isLive).toList();
    nodeCount = nodes.size();
    meanReplicaCount =
        nodes.stream().mapToInt(node -> loads.countReplicas(node.getId())).average().orElse(0);
    meanWorkPerCore =
        nodes.stream().mapToDouble(node -> loads.computeWorkPerCore(node, 0)).average().orElse(0);
  }

  boolean isInUse() {
    return isWorthwhile(meanReplicaCount, nodeCount);
  }

  static boolean isWorthwhile(double meanReplicaCount, int nodeCount) {
    return meanReplicaCount >= MIN_MEAN_REPLICA_COUNT
        && meanReplicaCount <= MAX_REPLICAS_PER_LINK * nodeCount;
  }

  /** Ranks {@code candidate} as the successor of {@code tail}. A lower rank is better. */
  int rankSuccessor(NodeView tail, NodeView candidate, LogLoad load) {
    if (!isInUse() || !hasCapacity(candidate, load)) {
      return Integer.MAX_VALUE;
    }
    boolean isUnderused =
        loads.countReplicas(candidate.getId()) < MIN_COUNT_TO_MEAN_RATIO * meanReplicaCount;
    if (!isUnderused && loads.countCopies(candidate.getId()) >= MAX_COPY_COUNT) {
      return Integer.MAX_VALUE;
    }
    return placement.getRing().measureDistance(tail, candidate)
        + (isUnderused ? 0 : placement.getNodes().size());
  }

  boolean hasCapacity(NodeView node, LogLoad load) {
    return loads.countReplicas(node.getId()) + 1 <= MAX_LOAD_TO_MEAN_RATIO * meanReplicaCount
        && (!load.isSignificant()
            || loads.computeWorkPerCore(node, load.work())
                <= MAX_LOAD_TO_MEAN_RATIO * meanWorkPerCore);
  }
}
