package io.chainlog.controller.planning;

import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ReplicaMove;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Evens out heads and replicas. Each step moves one from a node to another that has at least two
 * fewer, which lowers the sum of the squared counts, so the steps end and never oscillate.
 */
public final class Balancer {
  private Balancer() {}

  /** Returns a move back to a node that still holds most of the log, a head handover, or null. */
  public static Change.@Nullable PutLog planStep(ChainView view, Placement placement) {
    if (view.epochAgeMs() < Timeouts.BALANCE_MS || !isMovable(view)) {
      return null;
    }
    Stream<ReplicaView> returnedHolders =
        view.replicas().values().stream()
            .filter(holder -> !view.isMember(holder) && holder.report() != null)
            .filter(holder -> holder.node().isSteady())
            .filter(holder -> view.estimateBytesToCopy(holder) <= getMaxReturnBytes(view));
    Change.PutLog move = planMove(view, returnedHolders, placement);
    return move != null ? move : planHandover(view, placement.getLoads());
  }

  /** Returns at most one move for each log, to any node, whatever it has to copy. */
  public static List<Change.PutLog> planRebalance(List<ChainView> views, Placement placement) {
    var changes = new ArrayList<Change.PutLog>();
    for (ChainView view : views) {
      Change.PutLog change =
          isMovable(view) ? planMove(view, placement.listCandidates(view), placement) : null;
      if (change != null) {
        changes.add(change);
      }
    }
    return changes;
  }

  /** Half of the log, or an amount that takes a few seconds. */
  private static long getMaxReturnBytes(ChainView view) {
    return Math.max(view.getLogBytes() / 2, 256L << 20);
  }

  private static boolean isMovable(ChainView view) {
    int chainLength = view.topic().chainLength();
    return view.isWhole()
        && view.getChain().members().size() == chainLength
        && new ChainHealth(view).getStayingMembers().size() == chainLength;
  }

  private static Change.@Nullable PutLog planHandover(ChainView view, NodeLoads loads) {
    List<ReplicaView> members = view.getRegisteredMembers();
    String headId = members.getFirst().getId();
    int headCount = loads.countHeads(headId);
    ReplicaView target =
        members.stream()
            .filter(member -> member.node().isSteady() && member.node().acceptsHeadRole())
            .filter(member -> loads.countHeads(member.getId()) <= headCount - 2)
            .min(Comparator.comparingInt(member -> loads.countHeads(member.getId())))
            .orElse(null);
    if (target == null) {
      return null;
    }
    String reason =
        "balance: %s has %d heads and %s has %d"
            .formatted(headId, headCount, target.getId(), loads.countHeads(target.getId()));
    return ChainPlanner.planHandover(new ChainHealth(view), target, reason);
  }

  private static Change.@Nullable PutLog planMove(
      ChainView view, Stream<ReplicaView> candidates, Placement placement) {
    NodeLoads loads = placement.getLoads();
    long logBytes = view.getLogBytes();
    List<ReplicaView> targets =
        candidates
            .filter(target -> target.node().acceptsPlannedRole() && !view.isMember(target))
            .filter(target -> !target.isDiverged() && !target.avoided())
            .filter(target -> target.node().getFreeDiskBytes() > logBytes - target.getStoredBytes())
            .filter(t -> !view.getChain().deletions().contains(t.getIdentity().storageId()))
            .toList();
    if (targets.isEmpty()) {
      return null;
    }
    List<NodeView> members = view.getRegisteredMembers().stream().map(ReplicaView::node).toList();
    Comparator<String> byLoad = Comparator.comparingInt(loads::countReplicas);
    // On a tie the tail moves, because moving a head makes clients send again.
    for (NodeView source :
        members.stream()
            .sorted(Comparator.comparing(NodeView::getId, byLoad))
            .toList()
            .reversed()) {
      List<NodeView> peers = members.stream().filter(peer -> !peer.equals(source)).toList();
      int maxCost = Placement.countSharedDomains(source, peers);
      String targetId =
          targets.stream()
              .filter(target -> Placement.countSharedDomains(target.node(), peers) <= maxCost)
              .map(ReplicaView::getId)
              .min(byLoad)
              .orElse(null);
      if (targetId != null
          && loads.countReplicas(targetId) <= loads.countReplicas(source.getId()) - 2) {
        loads.addReplicas(source.getId(), -1);
        loads.addReplicas(targetId, 1);
        var move = new ReplicaMove(source.getId(), targetId);
        return new Change.PutLog(
            view.log().editLog().setMove(move).setLearners(List.of()).buildLog(), null);
      }
    }
    return null;
  }
}
