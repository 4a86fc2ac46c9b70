package io.chainlog.controller.planning;

import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * A measure that each move for balance lowers, so that the moves end. It sums, over the nodes, the
 * squares of their work per core, their bytes per disk size and their member count, each relative
 * to the cluster's mean. The work of heads is left out, because those move without a copy.
 */
final class Imbalance {
  /** The count decides between logs without work or bytes, and spreads what they get later. */
  private static final double COUNT_WEIGHT = 0.25;

  /** A move must close a gap of this share of the mean, which exceeds the noise of the rates. */
  private static final double MIN_GAP_RATIO = 0.05;

  /** Disks count as equal above this multiple of the mean bytes, where no size is a limit. */
  private static final double MAX_DISK_TO_MEAN_RATIO = 4;

  private final Placement placement;
  private final NodeLoads loads;
  private final double meanCoreCount;
  private final double meanDiskBytes;
  private final double meanWork;
  private final double meanStoredBytes;
  private final double meanMemberCount;

  Imbalance(Placement placement) {
    this.placement = placement;
    loads = placement.getLoads();
    List<NodeView> nodes = placement.getNodes().stream().filter(NodeView::isLive).toList();
    meanCoreCount = computeMean(nodes, NodeView::getCoreCount);

    meanWork = computeMean(nodes, node -> loads.getReplicaWork(node.getId()));
    meanStoredBytes = computeMean(nodes, node -> loads.getStoredBytes(node.getId()));
    meanDiskBytes = computeMean(nodes, this::getDiskBytes);
    meanMemberCount = computeMean(nodes, node -> loads.countMembers(node.getId()));
  }

  /** Returns the size of one replica relative to the mean node. */
  double computeSize(LogLoad load) {
    return (double) load.work() / meanWork + (double) load.storedBytes() / meanStoredBytes;
  }

  /** Returns by how much the measure falls if {@code source} gives up a member. */
  double computeRelief(NodeView source, LogLoad load) {
    return -computeChange(source, load, -1) - 2 * MIN_GAP_RATIO * computeSize(load);
  }

  /** Returns by how much the measure rises if {@code target} gets a member. */
  double computeBurden(NodeView target, LogLoad load) {
    return computeChange(target, load, 1);
  }

  private double computeChange(NodeView node, LogLoad load, int sign) {
    String nodeId = node.getId();
    return computeSquareChange(loads.getReplicaWork(nodeId), sign * load.work(), meanWork)
            * (meanCoreCount / node.getCoreCount())
        + computeSquareChange(
                loads.getStoredBytes(nodeId), sign * load.storedBytes(), meanStoredBytes)
            * (meanDiskBytes / getDiskBytes(node))
        + computeSquareChange(loads.countMembers(nodeId), sign, meanMemberCount) * COUNT_WEIGHT;
  }

  /** Returns the part of the disk that other programs leave. */
  private double getDiskBytes(NodeView node) {
    double diskBytes =
        (double) node.getFreeDiskBytes() + (double) placement.getSpace().getStoredBytes(node);
    return Math.clamp(diskBytes, 1, Math.max(1, MAX_DISK_TO_MEAN_RATIO * meanStoredBytes));
  }

  private static double computeSquareChange(long value, long change, double mean) {
    return (2.0 * (double) value + (double) change) * (double) change / (mean * mean);
  }

  /** Returns 1 instead of 0, because all values that it divides are then 0. */
  private static double computeMean(List<NodeView> nodes, ToDoubleFunction<NodeView> value) {
    double mean = nodes.stream().mapToDouble(value).average().orElse(0);
    return mean > 0 ? mean : 1;
  }
}
