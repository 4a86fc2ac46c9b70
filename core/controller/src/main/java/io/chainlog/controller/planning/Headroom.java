package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeUtilization;

/**
 * Relates work to the nodes' measured utilization. The cost of a unit of work comes from the
 * members of the log in question. A node without a measurement counts as idle.
 */
final class Headroom {
  /** The utilization below which a node takes over from a saturated one. */
  private static final int RELAXED_PERCENT = 70;

  /** With less, a node is off its peak, and a handover costs its clients little. */
  private static final int OFF_PEAK_PERCENT = 30;

  /** A head moves for its work only if that lowers the work per core to this share. */
  static final double MAX_WORK_RATIO = 0.7;

  /**
   * The same for the work per available core. The kernel's work for a head's sockets counts as
   * unavailable, so an equal node looks somewhat better until it is the head.
   */
  private static final double MAX_RELIEF_RATIO = 0.6;

  private Headroom() {}

  static boolean isRelaxed(NodeView node) {
    return node.getUtilization().computePercent() < RELAXED_PERCENT;
  }

  /** Stolen time does not count, because it moves to other nodes within seconds. */
  static boolean isBusyByItself(NodeView node) {
    NodeUtilization utilization = node.getUtilization();
    return utilization.computePercent() * (100 - utilization.stealPercent())
        >= 100 * RELAXED_PERCENT;
  }

  /** Other programs do not count, because they may never end. */
  static boolean isOffPeak(NodeView node) {
    NodeUtilization utilization = node.getUtilization();
    return Math.max(
            utilization.usedMillicores() / (10 * node.getCoreCount()),
            utilization.coreThreadPercent())
        < OFF_PEAK_PERCENT;
  }

  /** Returns the cores that {@code work} takes on {@code node}, which already does it. */
  private static double estimateCores(NodeView node, long work, NodeLoads loads) {
    return node.getUtilization().usedMillicores() / 1000.0 * computeShare(node, work, loads);
  }

  /** Returns the utilization of {@code target} with {@code work} that {@code sample} does now. */
  static double predictPercent(NodeView target, NodeView sample, long work, NodeLoads loads) {
    NodeUtilization utilization = target.getUtilization();
    return Math.max(
        utilization.computeProcessorPercent()
            + 100 * estimateCores(sample, work, loads) / target.getCoreCount(),
        utilization.coreThreadPercent()
            + sample.getUtilization().coreThreadPercent() * computeShare(sample, work, loads));
  }

  /**
   * Returns whether {@code target} would do better than the saturated {@code source} with its
   * {@code work}. An equal node would not, so a log that saturates every node stays where it is.
   */
  static boolean relievesNode(NodeView source, NodeView target, long work, NodeLoads loads) {
    // More cores do not help a saturated core thread.
    double capacityRatio =
        source.getUtilization().coreThreadPercent() >= NodeView.SATURATED_PERCENT
            ? 1
            : getAvailableMillicores(target) / getAvailableMillicores(source);
    double targetWork = (double) (loads.getWork(target.getId()) + work);
    double sourceWork = (double) loads.getWork(source.getId());
    // One of many logs may also move if its target stays relaxed and below the source.
    return isRelaxed(target)
        && (targetWork < MAX_RELIEF_RATIO * capacityRatio * sourceWork
            || (targetWork <= capacityRatio * (sourceWork - (double) work)
                && targetWork < sourceWork
                && predictPercent(target, source, work, loads) < RELAXED_PERCENT));
  }

  private static double getAvailableMillicores(NodeView node) {
    NodeUtilization utilization = node.getUtilization();
    return Math.max(1, utilization.usedMillicores() + utilization.idleMillicores());
  }

  private static double computeShare(NodeView node, long work, NodeLoads loads) {
    return (double) work / (double) Math.max(1, Math.max(work, loads.getWork(node.getId())));
  }
}
