package io.chainlog.controller.planning;

import io.chainlog.cluster.Poll;
import io.chainlog.cluster.SiteLabels;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ReplicaMove;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores distinct sites, hosts and racks, and evens out the nodes' loads. Each move of a replica
 * lowers the number of shared domains, or keeps it and lowers the {@link Imbalance}. So the moves
 * end and never oscillate.
 */
public final class Balancer {
  private Balancer() {}

  /**
   * Returns a move out of a shared site, host or rack, a move back to a node that still holds most
   * of the log, a head handover, or null.
   *
   * @param followsFailure whether a member of any log has just failed, which delays the moves for
   *     balance
   */
  public static Change.@Nullable PutLog planStep(
      ChainView view, Placement placement, boolean followsFailure) {
    if (!isMovable(view)) {
      return null;
    }
    Change.PutLog spread = planDomainMove(view, placement);
    if (spread != null || view.epochAgeMs() < Timeouts.BALANCE_MS || view.inBackoff()) {
      return spread;
    }
    if (followsFailure) {
      // In a large cluster, some member may always have failed in the last seconds.
      return getLoad(view, placement).hasLastingBacklog()
          ? new HeadBalancer(view, placement).planHandover()
          : null;
    }
    // A move within the present sites would delay the one to a missing site, which may undo it.
    Change.PutLog move =
        view.hasBacklog() || awaitsSite(view, placement) ? null : planMoveToHolder(view, placement);
    if (move != null) {
      return move;
    }
    var heads = new HeadBalancer(view, placement);
    Change.PutLog handover = heads.planHandover();
    return handover != null ? handover : planStandbyPromotion(view, heads, placement);
  }

  /**
   * Returns at most one move for each log, to any node, whatever it has to copy. The largest logs
   * come first, so that the small ones even out the rest.
   */
  public static List<Change.PutLog> planRebalance(List<ChainView> views, Placement placement) {
    Imbalance imbalance = placement.getImbalance();
    Comparator<ChainView> bySize =
        Comparator.comparingDouble(view -> imbalance.computeSize(getLoad(view, placement)));
    var changes = new ArrayList<Change.PutLog>();
    for (ChainView view : views.stream().sorted(bySize.reversed()).toList()) {
      Change.PutLog change =
          isMovable(view)
              ? planMove(
                  view, listMemberNodes(view), placement.listCandidates(view).toList(), placement)
              : null;
      if (change != null) {
        changes.add(change);
      }
    }
    return changes;
  }

  private static boolean awaitsSite(ChainView view, Placement placement) {
    return view.sharesSite()
        && placement
            .listCandidates(view)
            .anyMatch(
                candidate -> view.wouldAddSite(candidate) && !candidate.node().node().draining());
  }

  private static boolean isMovable(ChainView view) {
    int chainLength = view.topic().chainLength();
    return view.isFullyReplicated()
        && view.getChain().members().size() == chainLength
        && new ChainHealth(view).getRetainedMembers().size() == chainLength;
  }

  /**
   * Without an operator, a replica moves only to a node with at least two members fewer, and at
   * peak only from a node that lacks headroom.
   */
  private static Change.@Nullable PutLog planMoveToHolder(ChainView view, Placement placement) {
    NodeLoads loads = placement.getLoads();
    for (ReplicaView holder : view.replicas().values()) {
      if (view.isMember(holder)
          || holder.report() == null
          || !holder.node().isSteady()
          || !HolderWait.holdsMostOfLog(view, holder)) {
        continue;
      }
      boolean isCheap =
          !getLoad(view, placement).isSignificant()
              || placement.isOffPeak(listMemberNodes(view).getFirst());
      List<NodeView> sources =
          listMemberNodes(view).stream()
              .filter(member -> isCheap || Headroom.isBusyByItself(member))
              .filter(
                  member ->
                      loads.countMembers(member.getId()) >= loads.countMembers(holder.getId()) + 2)
              .toList();
      Change.PutLog move =
          sources.isEmpty() ? null : planMove(view, sources, List.of(holder), placement);
      if (move != null) {
        return move;
      }
    }
    return null;
  }

  /** Exchanges a follower for a standby that would be a better head than every member. */
  private static Change.@Nullable PutLog planStandbyPromotion(
      ChainView view, HeadBalancer heads, Placement placement) {
    NodeLoads loads = placement.getLoads();
    List<NodeView> members = listMemberNodes(view);
    for (ReplicaView standby : view.getRegisteredLearners()) {
      if (!standby.hasAllEntries()
          || !heads.isBetterHead(standby.node())
          || !isTarget(view, standby, placement)) {
        continue;
      }
      for (NodeView source : members.subList(1, members.size()).reversed()) {
        // Otherwise the balance of the counts would undo the exchange.
        if (loads.countMembers(standby.getId()) < loads.countMembers(source.getId())
            && keepsDomains(standby, source, members)) {
          return createMove(view, source, standby, placement);
        }
      }
    }
    return null;
  }

  /**
   * Returns the nodes to which {@code source} may move. While a holder that would lower the domain
   * cost has most of the log or may return with it, only a node with a still lower cost may start a
   * copy.
   */
  private static Stream<ReplicaView> listMoveTargets(
      ChainView view, NodeView source, List<NodeView> peers, Placement placement) {
    int sourceCost = computeSourceCost(source, peers);
    ToIntFunction<ReplicaView> computeCost =
        replica -> Placement.computeDomainCost(replica.node(), peers);
    List<ReplicaView> awaitedHolders =
        view.replicas().values().stream()
            .filter(holder -> computeCost.applyAsInt(holder) < sourceCost)
            .filter(holder -> isAwaitedTarget(view, holder, source, placement))
            .toList();
    int costLimit = awaitedHolders.stream().mapToInt(computeCost).min().orElse(sourceCost);
    return Stream.concat(
        awaitedHolders.stream().filter(holder -> computeCost.applyAsInt(holder) == costLimit),
        listCopyTargets(view, placement)
            .filter(candidate -> computeCost.applyAsInt(candidate) < costLimit));
  }

  private static boolean isAwaitedTarget(
      ChainView view, ReplicaView holder, NodeView source, Placement placement) {
    NodeView node = holder.node();
    // A short copy is worth only the wait for a restart, and a tiny one none for a site.
    long timeoutMs =
        view.getLogBytes() <= ChainView.SHORT_COPY_BYTES
            ? Timeouts.BALANCE_MS
            : Timeouts.MAX_HOLDER_WAIT_MS;
    return HolderWait.isAwaited(view, holder, timeoutMs)
        && (view.getLogBytes() > ChainView.MIN_SAVED_BYTES
            || node.isInMaintenance()
            || node.timeSinceLastPollMs() < timeoutMs)
        && (node.poll() == null || HolderWait.holdsMostOfLog(view, holder))
        && !isUnfitForTooLong(view, holder, source, placement);
  }

  private static Stream<ReplicaView> listCopyTargets(ChainView view, Placement placement) {
    // A log in one site cannot wait for its turn.
    boolean isInOneSite =
        SiteLabels.countSites(view.getRegisteredMembers().stream().map(ReplicaView::getSite)) < 2;
    return placement
        .listCandidates(view)
        .filter(
            candidate ->
                isInOneSite || placement.getSiteLoads().acceptsPlannedCopy(view, candidate));
  }

  /**
   * Returns whether {@code holder} runs but stalls, is slow or lacks space, and is not worth a
   * longer wait.
   */
  private static boolean isUnfitForTooLong(
      ChainView view, ReplicaView holder, NodeView source, Placement placement) {
    return holder.node().isLive()
        && !holder.node().isInMaintenance()
        && (view.avoidsMoveTo(holder)
            || holder.node().isSlow()
            || !placement.getSpace().fitsCopy(view, holder)
            || !placement.getSpace().fitsGrowth(view, holder)
            || !isDedicatedOrLeavesHeadroom(view, holder, source, placement))
        && (view.getLogBytes() <= ChainView.MIN_SAVED_BYTES
            || Math.min(view.epochAgeMs(), holder.node().uptimeMs())
                >= Timeouts.MAX_HOLDER_WAIT_MS);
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
      ReplicaView target =
          computeSourceCost(source, peers) == 0
              ? null
              : placement.chooseReplica(
                  view,
                  peers,
                  listMoveTargets(view, source, peers, placement)
                      .filter(
                          candidate ->
                              candidate.node().isSteady()
                                  && placement.hasCopyCapacity(candidate.getId()))
                      .filter(candidate -> isTarget(view, candidate, placement))
                      .filter(
                          candidate ->
                              isDedicatedOrLeavesHeadroom(view, candidate, source, placement)));
      if (target != null) {
        return createMove(view, source, target, placement);
      }
    }
    return null;
  }

  /** A missing label moves nothing, or labelling a cluster node by node would move everything. */
  static int computeSourceCost(NodeView source, List<NodeView> peers) {
    return source.getSite().isEmpty()
        ? Placement.countSharedDomains(source, peers)
        : Placement.computeDomainCost(source, peers);
  }

  private static boolean isDedicatedOrLeavesHeadroom(
      ChainView view, ReplicaView target, NodeView source, Placement placement) {
    int ownReplicaCount = view.getChain().learners().contains(target.getIdentity()) ? 1 : 0;
    return placement.getLoads().countReplicas(target.getId()) <= ownReplicaCount
        || leavesHeadroom(view, target, source, placement);
  }

  /** Returns the move that lowers the imbalance most, or null. */
  private static Change.@Nullable PutLog planMove(
      ChainView view, List<NodeView> sources, List<ReplicaView> targets, Placement placement) {
    record Option(NodeView source, ReplicaView target, double gain) {}
    Imbalance imbalance = placement.getImbalance();
    LogLoad load = getLoad(view, placement);
    var options = new ArrayList<Option>();
    // On a tie the tail moves, because moving a head makes clients send again.
    for (NodeView source : sources.reversed()) {
      double relief = imbalance.computeRelief(source, load);
      for (ReplicaView target : targets) {
        // A standby already has the work and the bytes, and the source becomes the next standby.
        double gain =
            view.getChain().learners().contains(target.getIdentity())
                ? imbalance.computeRelief(source, LogLoad.NONE)
                    - imbalance.computeBurden(target.node(), LogLoad.NONE)
                : relief - imbalance.computeBurden(target.node(), load);
        if (gain > 0) {
          options.add(new Option(source, target, gain));
        }
      }
    }
    options.sort(Comparator.comparingDouble(Option::gain).reversed());
    List<NodeView> members = listMemberNodes(view);
    return options.stream()
        .filter(option -> keepsDomains(option.target(), option.source(), members))
        .filter(
            option ->
                !load.isSignificant()
                    || !option.target().node().isSaturated()
                    || option.source().isSaturated())
        .filter(option -> isTarget(view, option.target(), placement))
        .filter(option -> leavesHeadroom(view, option.target(), option.source(), placement))
        .findFirst()
        .map(option -> createMove(view, option.source(), option.target(), placement))
        .orElse(null);
  }

  private static boolean keepsDomains(ReplicaView target, NodeView source, List<NodeView> members) {
    List<NodeView> peers = listPeers(members, source);
    return Placement.computeDomainCost(target.node(), peers)
        <= Placement.computeDomainCost(source, peers);
  }

  private static LogLoad getLoad(ChainView view, Placement placement) {
    return placement.getLoads().getLogLoad(view.getChain().logId());
  }

  private static boolean isTarget(ChainView view, ReplicaView candidate, Placement placement) {
    return candidate.node().acceptsPlannedRole()
        && !view.isMember(candidate)
        && !candidate.isDiverged()
        && !view.avoidsMoveTo(candidate)
        && view.getChain().repairs().findDeletion(candidate.getIdentity()) == null
        && placement.getSpace().fitsCopy(view, candidate)
        && placement.getSpace().fitsGrowth(view, candidate);
  }

  /**
   * Even loads do not justify a disk that is over half full and has less space than the source's.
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
    int logId = view.getChain().logId();
    if (view.getChain().learners().contains(target.getIdentity())) {
      placement.getLoads().addLearner(target.getId(), logId, -1);
      placement.getLoads().addLearner(source.getId(), logId, 1);
    }
    placement.getLoads().addMember(source.getId(), logId, -1);
    placement.recordReplica(view, target.node());
    placement
        .getSiteLoads()
        .addCopy(target.node(), SpaceLedger.estimateRequiredBytes(view, target));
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

  static List<NodeView> listPeers(List<NodeView> members, NodeView source) {
    return members.stream().filter(peer -> !peer.getId().equals(source.getId())).toList();
  }
}
