package io.chainlog.controller.planning;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The heads and the running copies of each site. Nodes without a label have none. */
final class SiteLoads {
  /**
   * All copies into a site share its links, and the least rate of each grows with its size. So
   * planned copies start only while less than this part of a site's data is under way.
   */
  private static final int COPY_BUDGET_DIVISOR = 8;

  /** About 10 s of one node's copy rate. */
  private static final long MIN_COPY_BUDGET_BYTES = 2L << 30;

  private final Map<String, Long> headCounts = new HashMap<>();
  private final Map<String, Long> copyBytes = new HashMap<>();
  private final long copyBudgetBytes;

  SiteLoads(List<NodeView> nodes, NodeLoads loads) {
    long storedBytes = 0;
    for (NodeView node : nodes) {
      if (!node.isLost()) {
        addAmount(headCounts, node, loads.countHeads(node.getId()));
        addAmount(
            copyBytes,
            node,
            node.isLive()
                ? loads.getReservations(node.getId()).values().stream()
                    .mapToLong(Long::longValue)
                    .sum()
                : 0);
        storedBytes += loads.getStoredBytes(node.getId());
      }
    }
    copyBudgetBytes =
        Math.max(
            MIN_COPY_BUDGET_BYTES,
            storedBytes / Math.max(1, headCounts.size()) / COPY_BUDGET_DIVISOR);
  }

  /** Returns the heads in the site of {@code node}. */
  int countHeads(NodeView node) {
    return headCounts.getOrDefault(node.getSite(), 0L).intValue();
  }

  void addHead(NodeView node) {
    addAmount(headCounts, node, 1);
  }

  void addCopy(NodeView node, long byteCount) {
    addAmount(copyBytes, node, byteCount);
  }

  /** A holder of most of the log never waits, because its lag would only grow. */
  boolean acceptsPlannedCopy(ChainView view, ReplicaView target) {
    return 2 * target.getStoredBytes() >= view.getLogBytes() || hasCopyBudget(target.node());
  }

  boolean hasCopyBudget(NodeView node) {
    return copyBytes.getOrDefault(node.getSite(), 0L) < copyBudgetBytes;
  }

  private static void addAmount(Map<String, Long> totals, NodeView node, long amount) {
    if (!node.getSite().isEmpty()) {
      totals.merge(node.getSite(), amount, Long::sum);
    }
  }
}
