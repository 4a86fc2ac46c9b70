package io.chainlog.controller.planning;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.SiteLabels;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ReplicaMove;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores distinct sites, hosts and racks, and evens out heads and replicas. Each step lowers the
 * number of shared domains, or keeps it and moves a replica or head to a node that has at least two
 * fewer, which lowers the sum of the squared counts. So the steps end and never oscillate.
 */
public final class Balancer {
  private Balancer() {}

  /**
   * Returns a move out of a shared site, host or rack, a move back to a node that still holds most
   * of the log, a head handover, or null.
   */
  public static Change.@Nullable PutLog planStep(ChainView view, Placement placement) {
    if (!isMovable(view)) {
      return null;
    }
    Change.PutLog spread = planDomainMove(view, placement);
    if (spread != null || view.epochAgeMs() < Timeouts.BALANCE_MS) {
      return spread;
    }
    Stream<ReplicaView> returnedHolders =
        view.replicas().values().stream()
            .filter(holder -> !view.isMember(holder) && holder.report() != null)
            .filter(holder -> holder.node().isSteady())
            .filter(view::isShortCopy);
    Change.PutLog move = planMove(view, returnedHolders, placement);
    return move != null ? move : planHandover(view, placement);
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

  private static boolean isMovable(ChainView view) {
    int chainLength = view.topic().chainLength();
    return view.isFullyReplicated()
        && view.getChain().members().size() == chainLength
        && new ChainHealth(view).getRetainedMembers().size() == chainLength;
  }

  private static Change.@Nullable PutLog planHandover(ChainView view, Placement placement) {
    NodeLoads loads = placement.getLoads();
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
      return planSiteHandover(view, placement);
    }
    String reason =
        "balance: %s has %d heads and %s has %d"
            .formatted(headId, headCount, target.getId(), loads.countHeads(target.getId()));
    return ChainPlanner.planHandover(new ChainHealth(view), target, reason);
  }

  /** Keeps the balance of the nodes, and lowers the sum of the sites' squared head counts. */
  private static Change.@Nullable PutLog planSiteHandover(ChainView view, Placement placement) {
    NodeView head = view.getRegisteredMembers().getFirst().node();
    if (head.getSite().isEmpty()) {
      return null;
    }
    NodeLoads loads = placement.getLoads();
    SiteLoads sites = placement.getSiteLoads();
    return view.getRegisteredMembers().stream()
        .filter(
            member ->
                member.node().isSteady()
                    && member.node().acceptsHeadRole()
                    && !member.getSite().isEmpty())
        .filter(member -> loads.countHeads(member.getId()) < loads.countHeads(head.getId()))
        .filter(member -> sites.countHeads(member.node()) <= sites.countHeads(head) - 2)
        .min(Comparator.comparingInt(member -> sites.countHeads(member.node())))
        .map(
            target ->
                ChainPlanner.planHandover(
                    new ChainHealth(view),
                    target,
                    "balance: site %s has %d heads and site %s has %d"
                        .formatted(
                            head.getSite(),
                            sites.countHeads(head),
                            target.getSite(),
                            sites.countHeads(target.node()))))
        .orElse(null);
  }

  /**
   * Returns the nodes to which a replica may move. While a holder in a site without a member has
   * most of the log or may return with it, no other node starts a copy.
   */
  private static Stream<ReplicaView> listMoveTargets(ChainView view, Placement placement) {
    List<ReplicaView> returning =
        view.replicas().values().stream()
            .filter(holder -> view.wouldAddSite(holder) && holder.canReturn())
            .filter(holder -> holder.node().poll() == null || view.isShortCopy(holder))
            .filter(
                holder ->
                    holder.isAwaitedWithSite()
                        || holder.node().timeSinceLastPollMs() < Timeouts.MAX_HOLDER_WAIT_MS)
            .toList();
    if (!returning.isEmpty()) {
      return returning.stream();
    }
    // A log in one site cannot wait for its turn.
    boolean isInOneSite =
        SiteLabels.countSites(view.getRegisteredMembers().stream().map(ReplicaView::getSite)) < 2;
    return placement
        .listCandidates(view)
        .filter(
            candidate ->
                isInOneSite || placement.getSiteLoads().acceptsPlannedCopy(view, candidate));
  }

  private static Change.@Nullable PutLog planDomainMove(ChainView view, Placement placement) {
    // A member that has just joined may still give way to the one that it replaced.
    if (view.getRegisteredMembers().stream()
        .anyMatch(member -> member.durations().listingMs() < Timeouts.BALANCE_MS)) {
      return null;
    }
    List<NodeView> members = listMemberNodes(view);
    for (NodeView source : members.reversed()) {
      List<NodeView> peers = listPeers(members, source);
      // A missing label moves nothing, or labelling a cluster node by node would move everything.
      int cost =
          source.getSite().isEmpty()
              ? Placement.countSharedDomains(source, peers)
              : Placement.computeDomainCost(source, peers);
      ReplicaView target =
          cost == 0
              ? null
              : placement.chooseReplica(
                  view,
                  peers,
                  listMoveTargets(view, placement)
                      .filter(
                          candidate -> Placement.computeDomainCost(candidate.node(), peers) < cost)
                      .filter(
                          candidate ->
                              candidate.node().isSteady()
                                  && placement.hasCopyCapacity(candidate.getId()))
                      .filter(candidate -> isTarget(view, candidate, placement))
                      .filter(
                          candidate ->
                              placement.getLoads().countReplicas(candidate.getId())
                                      <= (view.getChain()
                                              .learners()
                                              .contains(candidate.getIdentity())
                                          ? 1
                                          : 0)
                                  || leavesHeadroom(view, candidate, source, placement)));
      if (target != null) {
        return createMove(view, source, target, placement);
      }
    }
    return null;
  }

  private static Change.@Nullable PutLog planMove(
      ChainView view, Stream<ReplicaView> candidates, Placement placement) {
    List<ReplicaView> targets = candidates.toList();
    if (targets.isEmpty()) {
      return null;
    }
    NodeLoads loads = placement.getLoads();
    List<NodeView> members = listMemberNodes(view);
    Comparator<NodeView> byLoad =
        Comparator.<NodeView>comparingInt(node -> loads.countReplicas(node.getId()))
            .thenComparingInt(placement::getAppendMebibytesPerSecond);
    // On a tie the tail moves, because moving a head makes clients send again.
    for (NodeView source : members.stream().sorted(byLoad).toList().reversed()) {
      List<NodeView> peers = listPeers(members, source);
      int maxCost = Placement.computeDomainCost(source, peers);
      ReplicaView target =
          targets.stream()
              .filter(
                  candidate ->
                      loads.countReplicas(candidate.getId())
                          <= loads.countReplicas(source.getId()) - 2)
              .filter(candidate -> Placement.computeDomainCost(candidate.node(), peers) <= maxCost)
              .filter(candidate -> isTarget(view, candidate, placement))
              .filter(candidate -> leavesHeadroom(view, candidate, source, placement))
              .min(Comparator.comparing(ReplicaView::node, byLoad))
              .orElse(null);
      if (target != null) {
        return createMove(view, source, target, placement);
      }
    }
    return null;
  }

  private static boolean isTarget(ChainView view, ReplicaView candidate, Placement placement) {
    return candidate.node().acceptsPlannedRole()
        && !view.isMember(candidate)
        && !candidate.isDiverged()
        && !candidate.avoided()
        && view.getChain().repairs().findDeletion(candidate.getIdentity()) == null
        && placement.getSpace().fitsCopy(view, candidate)
        && placement.getSpace().fitsGrowth(view, candidate);
  }

  /**
   * Even counts do not justify a disk that is over half full and has less space than the source's.
   */
  private static boolean leavesHeadroom(
      ChainView view, ReplicaView target, NodeView source, Placement placement) {
    long requiredBytes = SpaceLedger.estimateRequiredBytes(view, target);
    long remainingBytes = placement.getSpace().getAvailableBytes(view, target) - requiredBytes;
    return remainingBytes >= source.getFreeDiskBytes() - Poll.RESERVED_DISK_BYTES
        || remainingBytes >= placement.getSpace().getUsedBytes(target.node()) + requiredBytes;
  }

  private static Change.PutLog createMove(
      ChainView view, NodeView source, ReplicaView target, Placement placement) {
    placement.getLoads().addReplicas(source.getId(), -1);
    placement.recordReplica(view, target.node());
    placement.getSiteLoads().addCopy(target.node());
    placement
        .getSpace()
        .recordReservation(
            view,
            target,
            target.getStoredBytes() + SpaceLedger.estimateRequiredBytes(view, target));
    return new Change.PutLog(
        view.log()
            .editLog()
            .setMove(new ReplicaMove(source.getId(), target.getId()))
            .setLearners(
                view.getChain().learners().stream().filter(target.getIdentity()::equals).toList())
            .buildLog(),
        null);
  }

  private static List<NodeView> listMemberNodes(ChainView view) {
    return view.getRegisteredMembers().stream().map(ReplicaView::node).toList();
  }

  private static List<NodeView> listPeers(List<NodeView> members, NodeView source) {
    return members.stream().filter(peer -> !peer.getId().equals(source.getId())).toList();
  }
}
