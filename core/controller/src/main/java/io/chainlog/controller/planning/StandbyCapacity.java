package io.chainlog.controller.planning;

import io.chainlog.cluster.Poll;

/**
 * Decides whether a node with other roles can afford a standby. A standby takes only what the
 * members can spare: it starts on a node that stays half idle and half empty, and ends on one that
 * is saturated or two thirds full.
 */
final class StandbyCapacity {
  private static final int MAX_UTILIZATION_PERCENT = 50;

  private final Placement placement;
  private final NodeLoads loads;

  StandbyCapacity(Placement placement) {
    this.placement = placement;
    loads = placement.getLoads();
  }

  /** A node in maintenance starts no copy, but resumes as the standby of a log that it holds. */
  static boolean acceptsStandby(NodeView node) {
    return node.isUsable()
        && !node.isDiskFull()
        && !node.node().draining()
        && !node.health().inBackoff();
  }

  /** Returns whether the node can afford a further standby, if that is small enough. */
  boolean hasHeadroom(NodeView node) {
    return isMeasured(node)
        && acceptsStandby(node)
        && !loads.isOvercommitted(node.getId())
        && node.getUtilization().computePercent() < MAX_UTILIZATION_PERCENT
        && computeSpareBytes(node) >= 0;
  }

  /** Returns the size of the largest copy that leaves the disk half empty. */
  long computeSpareBytes(NodeView node) {
    return (getAvailableBytes(node) - placement.getSpace().getUsedBytes(node)) / 2;
  }

  /**
   * Returns whether the node stays half idle with {@code work}.
   *
   * @param sample a member, whose utilization shows what that work costs
   */
  boolean hasProcessorHeadroom(NodeView node, NodeView sample, long work) {
    return Headroom.predictPercent(node, sample, work, loads) < MAX_UTILIZATION_PERCENT;
  }

  /** Returns whether the node must give up a standby. */
  boolean isExceeded(NodeView node) {
    return 2 * getAvailableBytes(node) < placement.getSpace().getUsedBytes(node)
        || (node.isSaturated() && loads.isOvercommitted(node.getId()));
  }

  /** Below cluster version 4, nothing shows whether a node has headroom. */
  static boolean isMeasured(NodeView node) {
    return node.getUtilization().coreCount() > 0;
  }

  private long getAvailableBytes(NodeView node) {
    return node.getFreeDiskBytes()
        - Poll.RESERVED_DISK_BYTES
        - placement.getSpace().getPendingBytes(node);
  }
}
