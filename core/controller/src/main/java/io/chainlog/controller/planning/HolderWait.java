package io.chainlog.controller.planning;

import java.util.List;

/**
 * Decides whether a full chain waits for a holder outside it, which copies only what it has missed,
 * before it copies the whole log to another node. Moves, standbys and deletions share this rule.
 */
final class HolderWait {
  private HolderWait() {}

  /**
   * Returns whether {@code holder} is up, or is expected back with its replica: for the whole of a
   * maintenance, during an outage of its site, and otherwise for {@code timeoutMs}.
   */
  static boolean isAwaited(ChainView view, ReplicaView holder, long timeoutMs) {
    NodeView node = holder.node();
    return !view.isMember(holder)
        && holder.canReturn()
        && (node.isInMaintenance()
            || node.health().awaitedWithSite()
            || node.timeSinceLastPollMs() < timeoutMs);
  }

  /**
   * Returns whether {@code holder} lacks at most half of the log, or a negligible amount. A spare
   * that was displaced early in its copy is a holder too, but saves nothing.
   */
  static boolean holdsMostOfLog(ChainView view, ReplicaView holder) {
    return view.estimateBytesToCopy(holder)
        <= Math.max(view.getLogBytes() / 2, ChainView.MIN_SAVED_BYTES);
  }

  /** Returns whether {@code holder} would share fewer sites, hosts or racks than some member. */
  static boolean lowersDomainCost(ChainView view, ReplicaView holder) {
    List<NodeView> members = view.getRegisteredMembers().stream().map(ReplicaView::node).toList();
    return members.stream()
        .anyMatch(
            member -> {
              List<NodeView> peers = Balancer.listPeers(members, member);
              return Placement.computeDomainCost(holder.node(), peers)
                  < Balancer.computeSourceCost(member, peers);
            });
  }
}
