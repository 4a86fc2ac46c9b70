package io.chainlog.controller.planning;

import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.LogRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives logs a standby: a learner of a full chain, on a node without any other role. It holds the
 * whole log, so the epoch that removes a member can add it at no cost. The busiest logs come first,
 * and a few idle nodes stay empty for the repairs of logs without a standby.
 */
public final class StandbyPlanner {
  private static final int NODES_PER_RESERVED_SPARE = 20;

  /** How long a log waits for a standby that is down or slow before it copies to another node. */
  private static final long REPLACEMENT_DELAY_MS = 300_000;

  private final Placement placement;
  private final boolean isEnabled;
  private final Set<String> idleNodeIds = new TreeSet<>();
  private final List<Change.PutLog> changes = new ArrayList<>();
  private long uncoveredLogCount;

  private StandbyPlanner(Collection<LogRecord> logs, Placement placement, boolean isEnabled) {
    this.isEnabled = isEnabled;
    this.placement = placement;
    uncoveredLogCount = logs.stream().filter(log -> log.chain().learners().isEmpty()).count();
    placement.getNodes().stream()
        .filter(node -> node.isAvailable() && placement.getLoads().countReplicas(node.getId()) == 0)
        .forEach(node -> idleNodeIds.add(node.getId()));
  }

  /** Returns the changes that add, replace or release standbys. */
  public static List<Change.PutLog> planStandbys(
      Collection<LogRecord> logs,
      IntFunction<ChainView> viewChain,
      Placement placement,
      boolean isEnabled) {
    var planner = new StandbyPlanner(logs, placement, isEnabled);
    List<ChainView> views =
        logs.stream()
            .filter(log -> !log.chain().learners().isEmpty() || planner.canUseIdleNode(1))
            .map(log -> viewChain.apply(log.chain().logId()))
            .filter(StandbyPlanner::isSteady)
            .sorted(Comparator.comparingLong(StandbyPlanner::getAppendRate).reversed())
            .toList();
    views.forEach(planner::assignStandby);
    // The spares of a site that is down return with it.
    if (placement.getNodes().stream()
        .noneMatch(node -> node.health().awaitedWithSite() && !node.isLive() && !node.isLost())) {
      views.reversed().forEach(planner::releaseStandby);
    }
    return planner.changes;
  }

  /** Returns the learner of a full chain that stays as its standby, if there is one. */
  static List<ReplicaView> retainStandby(
      ChainView view, List<ReplicaView> learners, Placement placement) {
    return learners.stream()
        .filter(
            learner ->
                view.log().move() == null
                    && placement.getLoads().countReplicas(learner.getId()) == 1)
        .filter(learner -> !hasLongFailure(view, learner) && !view.lacksSpace(learner))
        .filter(learner -> learner.hasAllEntries() || !hasLargeCopy(view))
        .sorted(Comparator.comparing(learner -> !learner.hasAllEntries()))
        .limit(1)
        .toList();
  }

  /** A second copy would halve the rate of a member's, and take a spare from the short logs. */
  private static boolean hasLargeCopy(ChainView view) {
    List<ReplicaView> members = view.getRegisteredMembers();
    return members.stream()
        .anyMatch(member -> members.stream().anyMatch(other -> view.hasLessToCopy(other, member)));
  }

  private void assignStandby(ChainView view) {
    List<ReplicaView> learners = view.getRegisteredLearners();
    int coveredCount = learners.isEmpty() ? 1 : 0;
    if (!learners.stream().allMatch(standby -> isDueForReplacement(standby))
        || !canUseIdleNode(coveredCount)) {
      return;
    }
    ReplicaView standby = chooseNode(view);
    if (standby != null) {
      idleNodeIds.remove(standby.getId());
      placement.getSiteLoads().addCopy(standby.node());
      uncoveredLogCount -= coveredCount;
      setLearners(view, List.of(standby));
    }
  }

  private void releaseStandby(ChainView view) {
    if (idleNodeIds.size() < countReservedSpares(uncoveredLogCount)) {
      for (ReplicaView standby : view.getRegisteredLearners()) {
        idleNodeIds.add(standby.getId());
        setLearners(view, List.of());
      }
    }
  }

  /**
   * A former member needs no copy, so a log waits for one that is down before it takes a new node.
   */
  private @Nullable ReplicaView chooseNode(ChainView view) {
    List<ReplicaView> formerMembers =
        view.replicas().values().stream()
            .filter(holder -> !view.isMember(holder) && !holder.isDiverged())
            .filter(holder -> !view.getChain().learners().contains(holder.getIdentity()))
            .sorted(Comparator.comparingLong(view::estimateBytesToCopy))
            .toList();
    for (ReplicaView holder : formerMembers) {
      if (holder.report() != null && isCandidate(view, holder)) {
        return holder;
      }
    }
    boolean awaitsFormerMember =
        formerMembers.stream()
            .map(ReplicaView::node)
            .anyMatch(
                node ->
                    (!node.isUsable() || node.health().inBackoff())
                        && !node.isLost()
                        && (node.timeSinceLastPollMs() < REPLACEMENT_DELAY_MS
                            || node.health().awaitedWithSite()));
    if (awaitsFormerMember || getAppendRate(view) == 0) {
      return null;
    }
    return placement.chooseReplica(
        view,
        view.getRegisteredMembers().stream().map(ReplicaView::node).toList(),
        placement
            .listCandidates(view)
            .filter(spare -> isCandidate(view, spare) && !spare.node().isSlow())
            .filter(spare -> placement.getSiteLoads().acceptsPlannedCopy(view, spare)));
  }

  private boolean isCandidate(ChainView view, ReplicaView replica) {
    return idleNodeIds.contains(replica.getId())
        && !replica.isDiverged()
        && !hasLongFailure(view, replica)
        && placement.getSpace().fitsCopy(view, replica);
  }

  private boolean canUseIdleNode(int coveredCount) {
    return idleNodeIds.size() > countReservedSpares(uncoveredLogCount - coveredCount);
  }

  private long countReservedSpares(long logCount) {
    return !isEnabled
        ? Long.MAX_VALUE
        : Math.min(logCount, Math.ceilDiv(placement.getNodes().size(), NODES_PER_RESERVED_SPARE));
  }

  private void setLearners(ChainView view, List<ReplicaView> learners) {
    changes.add(new Change.PutLog(new CopyPlanner(view, placement).setLearners(learners), null));
  }

  private static boolean isDueForReplacement(ReplicaView standby) {
    return standby.durations().learnerMs() >= REPLACEMENT_DELAY_MS
        && (standby.node().isSlow() || standby.isCopyStalled());
  }

  private static boolean isSteady(ChainView view) {
    return view.isFullyReplicated()
        && view.log().move() == null
        && view.getChain().learners().size() <= 1
        && new ChainHealth(view).countMissingMembers() == 0;
  }

  private static long getAppendRate(ChainView view) {
    return view.getRegisteredMembers().stream()
        .map(ReplicaView::report)
        .filter(Objects::nonNull)
        .mapToLong(ReplicaReport::appendsPerSecond)
        .max()
        .orElse(0);
  }

  /** Returns whether a node that still polls has been useless to a member for a long time. */
  private static boolean hasLongFailure(ChainView view, ReplicaView replica) {
    ReplicaReport report = replica.report();
    boolean lacksMarker = report != null && report.durablePosition().epoch() < view.getEpoch();
    long learningMs = Math.min(replica.durations().learnerMs(), view.epochAgeMs());
    return (lacksMarker && learningMs >= Timeouts.DELETION_MS)
        || view.getRegisteredMembers().stream()
            .map(member -> member.node().findSuspicion(replica.getIdentity()))
            .anyMatch(
                suspicion -> suspicion != null && suspicion.delayMs() >= Timeouts.DELETION_MS);
  }
}
