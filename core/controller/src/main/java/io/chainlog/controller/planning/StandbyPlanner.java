package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.LogRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives logs a standby: a learner of a full chain. It holds the whole log, so the epoch that
 * removes a member can add it at no cost. The busiest logs come first. A standby takes an idle
 * node, of which a few stay empty for the repairs of logs without one, or else the {@link
 * StandbyCapacity} of a node with other roles.
 */
public final class StandbyPlanner {
  private static final int NODES_PER_RESERVED_SPARE = 20;

  /** How long a log waits for a standby that is down or slow before it copies to another node. */
  private static final long REPLACEMENT_DELAY_MS = 300_000;

  /** How long a log must be busy before it is copied to a node with other roles. */
  private static final long BUSY_DELAY_MS = 20_000;

  private final Placement placement;
  private final NodeLoads loads;
  private final StandbyCapacity capacity;
  private final boolean isEnabled;
  private final Set<String> idleNodeIds = new TreeSet<>();

  /** The nodes with other roles and with headroom. */
  private final Map<String, NodeView> sharedNodes = new TreeMap<>();

  /** By node id, the work of this round's standbys, which no utilization shows yet. */
  private final Map<String, Long> addedWork = new HashMap<>();

  private final List<Change.PutLog> changes = new ArrayList<>();
  private long uncoveredLogCount;

  private StandbyPlanner(Collection<LogRecord> logs, Placement placement, boolean isEnabled) {
    this.isEnabled = isEnabled;
    this.placement = placement;
    loads = placement.getLoads();
    capacity = new StandbyCapacity(placement);
    uncoveredLogCount = logs.stream().filter(log -> log.chain().learners().isEmpty()).count();
    for (NodeView node : placement.getNodes()) {
      if (loads.countReplicas(node.getId()) == 0 && !holdsSeveralLogs(node)) {
        if (StandbyCapacity.acceptsStandby(node)) {
          idleNodeIds.add(node.getId());
        }
      } else if (isEnabled && capacity.hasHeadroom(node)) {
        sharedNodes.put(node.getId(), node);
      }
    }
  }

  /**
   * Returns the changes that add, replace or release standbys. It views only the logs that may
   * change, because it runs for all logs at once.
   */
  public static List<Change.PutLog> planStandbys(
      Collection<LogRecord> logs,
      IntFunction<ChainView> viewChain,
      Placement placement,
      boolean isEnabled) {
    var planner = new StandbyPlanner(logs, placement, isEnabled);
    List<LogRecord> busiestFirst =
        logs.stream()
            .sorted(Comparator.comparingLong(log -> -planner.getLoad(log).work()))
            .toList();
    planner.assignStandbys(busiestFirst, viewChain);
    planner.releaseStandbys(busiestFirst.reversed(), viewChain);
    return planner.changes;
  }

  /** Returns the learner of a full chain that stays as its standby, if there is one. */
  static List<ReplicaView> retainStandby(
      ChainView view, List<ReplicaView> learners, Placement placement) {
    return learners.stream()
        .filter(
            learner ->
                view.log().move() == null
                    && (placement.getLoads().countReplicas(learner.getId()) == 1
                        || StandbyCapacity.isMeasured(learner.node())))
        .filter(learner -> !hasLongFailure(view, learner) && !view.lacksSpace(learner))
        .filter(
            learner -> HolderWait.holdsMostOfLog(view, learner) || mayContinueCopy(view, learner))
        .sorted(
            Comparator.comparing((ReplicaView learner) -> !learner.hasAllEntries())
                .thenComparing(learner -> !HolderWait.holdsMostOfLog(view, learner)))
        .limit(1)
        .toList();
  }

  /** A spare that an earlier epoch's repair did not need gives way to a former member. */
  private static boolean mayContinueCopy(ChainView view, ReplicaView learner) {
    return !hasLargeCopy(view)
        && (learner.durations().listingMs() <= view.epochAgeMs() || !awaitsFormerMember(view));
  }

  /** One that runs but has no headroom deletes its replica after a minute, which ends the wait. */
  private static boolean awaitsFormerMember(ChainView view) {
    return view.replicas().values().stream()
        .filter(holder -> !view.getChain().learners().contains(holder.getIdentity()))
        .filter(holder -> HolderWait.isAwaited(view, holder, REPLACEMENT_DELAY_MS))
        .anyMatch(holder -> holder.report() == null || HolderWait.holdsMostOfLog(view, holder));
  }

  /** A second copy would halve the rate of a member's, and take a spare from the short logs. */
  private static boolean hasLargeCopy(ChainView view) {
    List<ReplicaView> members = view.getRegisteredMembers();
    return members.stream()
        .anyMatch(member -> members.stream().anyMatch(other -> view.hasLessToCopy(other, member)));
  }

  private void assignStandbys(List<LogRecord> logs, IntFunction<ChainView> viewChain) {
    Set<String> slowNodeIds =
        placement.getNodes().stream()
            .filter(NodeView::isSlow)
            .map(NodeView::getId)
            .collect(Collectors.toSet());
    for (LogRecord log : logs) {
      boolean mayNeedStandby =
          log.chain().learners().stream()
              .allMatch(
                  standby ->
                      slowNodeIds.contains(standby.nodeId())
                          || log.findCopyTarget(standby) != null);
      int coveredCount = log.chain().learners().isEmpty() ? 1 : 0;
      if (mayNeedStandby
          && !placement.isExhausted()
          && (canUseIdleNode(coveredCount) || mayUseSharedNode(log))) {
        assignStandby(viewChain.apply(log.chain().logId()), coveredCount);
      }
    }
  }

  private void assignStandby(ChainView view, int coveredCount) {
    if (!isSteady(view)
        || !view.getRegisteredLearners().stream().allMatch(StandbyPlanner::isDueForReplacement)) {
      return;
    }
    ReplicaView standby = chooseNode(view, canUseIdleNode(coveredCount));
    if (standby != null) {
      idleNodeIds.remove(standby.getId());
      addedWork.merge(standby.getId(), getLoad(view.log()).work(), Long::sum);
      placement.recordReplica(view, standby.node());
      placement
          .getSiteLoads()
          .addCopy(standby.node(), SpaceLedger.estimateRequiredBytes(view, standby));
      uncoveredLogCount -= coveredCount;
      setLearners(view, List.of(standby));
    }
  }

  /** A node gives up one standby in a round, because its reports show the effect only later. */
  private void releaseStandbys(List<LogRecord> logs, IntFunction<ChainView> viewChain) {
    boolean awaitsSpares = placement.getNodes().stream().anyMatch(this::isAwaitedSpare);
    var exceededNodeIds = new HashSet<String>();
    var dedicatedNodeIds = new HashSet<String>();
    for (NodeView node : placement.getNodes()) {
      if (loads.countReplicas(node.getId()) <= 1 && !holdsSeveralLogs(node)) {
        dedicatedNodeIds.add(node.getId());
      } else if (node.isLive() && (!isEnabled || capacity.isExceeded(node))) {
        exceededNodeIds.add(node.getId());
      }
    }
    for (LogRecord log : logs) {
      for (NodeIdentity standby : log.chain().learners()) {
        String nodeId = standby.nodeId();
        boolean isNeededAsSpare =
            !awaitsSpares
                && dedicatedNodeIds.contains(nodeId)
                && idleNodeIds.size() < countReservedSpares(uncoveredLogCount);
        if (!isNeededAsSpare && !exceededNodeIds.contains(nodeId)) {
          continue;
        }
        ChainView view = viewChain.apply(log.chain().logId());
        if (isSteady(view)) {
          exceededNodeIds.remove(nodeId);
          if (isNeededAsSpare) {
            idleNodeIds.add(nodeId);
          }
          setLearners(view, List.of());
        }
      }
    }
  }

  /** The spares of a site that is down return with it, as does a node in maintenance. */
  private boolean isAwaitedSpare(NodeView node) {
    return !node.isLost()
        && ((node.health().awaitedWithSite() && !node.isLive())
            || (node.isInMaintenance()
                && !node.isUsable()
                && loads.countReplicas(node.getId()) == 0));
  }

  /**
   * A former member needs no copy, so a log waits for one that is down before it takes a new node.
   */
  private @Nullable ReplicaView chooseNode(ChainView view, boolean allowsIdleNode) {
    List<ReplicaView> formerMembers =
        view.replicas().values().stream()
            .filter(holder -> !view.isMember(holder) && !holder.isDiverged())
            .filter(holder -> !view.getChain().learners().contains(holder.getIdentity()))
            // The source of a move has the least to copy, but the move was meant to relieve it.
            .sorted(
                Comparator.<ReplicaView, Boolean>comparing(
                        holder -> !HolderWait.holdsMostOfLog(view, holder))
                    .thenComparingDouble(holder -> loads.computeWorkPerCore(holder.node(), 0))
                    .thenComparingLong(view::estimateBytesToCopy))
            .toList();
    // A spare that a returning member has displaced is a holder too, but must copy the log.
    boolean allowsCopy = !awaitsFormerMember(view) && view.getAppendsPerSecond() > 0;
    for (ReplicaView holder : formerMembers) {
      if (holder.report() != null
          && (allowsCopy || HolderWait.holdsMostOfLog(view, holder))
          && isCandidate(view, holder, allowsIdleNode)) {
        return holder;
      }
    }
    if (!allowsCopy) {
      return null;
    }
    List<NodeView> members = view.getRegisteredMembers().stream().map(ReplicaView::node).toList();
    List<ReplicaView> candidates =
        placement
            .listCandidates(view)
            .filter(spare -> !view.isMember(spare) && spare.node().acceptsPlannedRole())
            .filter(
                spare ->
                    idleNodeIds.contains(spare.getId()) || acceptsCopy(spare.node(), view.log()))
            .filter(spare -> placement.getSiteLoads().acceptsPlannedCopy(view, spare))
            .filter(spare -> isCandidate(view, spare, allowsIdleNode))
            .toList();
    ReplicaView idleNode =
        placement.chooseReplica(
            view,
            members,
            candidates.stream().filter(spare -> idleNodeIds.contains(spare.getId())));
    return idleNode != null
        ? idleNode
        : placement.chooseReplica(view, members, candidates.stream());
  }

  private boolean isCandidate(ChainView view, ReplicaView replica, boolean allowsIdleNode) {
    return (idleNodeIds.contains(replica.getId()) ? allowsIdleNode : fitsSharedNode(view, replica))
        && !replica.isDiverged()
        && !hasLongFailure(view, replica)
        && placement.getSpace().fitsCopy(view, replica);
  }

  private boolean fitsSharedNode(ChainView view, ReplicaView replica) {
    LogLoad load = getLoad(view.log());
    return load.isSignificant()
        && sharedNodes.containsKey(replica.getId())
        && view.estimateBytesToCopy(replica) <= capacity.computeSpareBytes(replica.node())
        && capacity.hasProcessorHeadroom(
            replica.node(),
            view.getRegisteredMembers().getLast().node(),
            load.work() + addedWork.getOrDefault(replica.getId(), 0L))
        && placement.getSpace().fitsGrowth(view, replica);
  }

  /** Returns whether {@link #chooseNode} may find a node with other roles. */
  private boolean mayUseSharedNode(LogRecord log) {
    List<String> memberIds = log.getMemberIds();
    return getLoad(log).isSignificant()
        && (log.chain().holders().stream()
                .anyMatch(nodeId -> sharedNodes.containsKey(nodeId) && !memberIds.contains(nodeId))
            || (getLoad(log).busyMs() >= BUSY_DELAY_MS
                && listCopyTargets(log).anyMatch(node -> acceptsCopy(node, log))));
  }

  /** In a ring, a log waits for its turn on the tail's successor, whose link it can share. */
  private Stream<NodeView> listCopyTargets(LogRecord log) {
    List<String> memberIds = log.getMemberIds();
    RingAffinity affinity = placement.getRingAffinity();
    Predicate<NodeView> isOutsideChain = node -> !memberIds.contains(node.getId());
    Optional<NodeView> successor =
        affinity.isInUse() && !memberIds.isEmpty()
            ? placement
                .getRing()
                .listSuccessors(memberIds.getLast())
                .filter(isOutsideChain.and(node -> sharedNodes.containsKey(node.getId())))
                .filter(node -> fitsCopy(node, log) && affinity.hasCapacity(node, getLoad(log)))
                .findFirst()
            : Optional.empty();
    return successor.isPresent()
        ? successor.stream()
        : sharedNodes.values().stream().filter(isOutsideChain);
  }

  /** The copy of a standby waits for all other copies to its node. */
  private boolean acceptsCopy(NodeView node, LogRecord log) {
    return getLoad(log).busyMs() >= BUSY_DELAY_MS
        && loads.countCopies(node.getId()) == 0
        && fitsCopy(node, log)
        && placement.getSiteLoads().hasCopyBudget(node);
  }

  private boolean fitsCopy(NodeView node, LogRecord log) {
    return node.isSteady() && getLoad(log).storedBytes() <= capacity.computeSpareBytes(node);
  }

  /** A node that has returned is no spare, although it has no role yet. */
  private static boolean holdsSeveralLogs(NodeView node) {
    return StandbyCapacity.isMeasured(node)
        && node.poll() != null
        && node.poll().replicas().size() > 1;
  }

  private LogLoad getLoad(LogRecord log) {
    return loads.getLogLoad(log.chain().logId());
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
        && ((standby.node().health().slowMs() >= REPLACEMENT_DELAY_MS
                && standby.node().getDiskBacklogMs() == 0)
            || standby.isCopyStalled());
  }

  private static boolean isSteady(ChainView view) {
    return view.isFullyReplicated()
        && view.log().move() == null
        && view.getChain().learners().size() <= 1
        && new ChainHealth(view).countMissingMembers() == 0;
  }

  /** Returns whether a node that still polls has been useless to a member for a long time. */
  private static boolean hasLongFailure(ChainView view, ReplicaView replica) {
    ReplicaReport report = replica.report();
    boolean lacksMarker = report != null && report.durablePosition().epoch() < view.getEpoch();
    // One that was dropped for this must not be chosen again before its replica is deleted.
    long learningMs =
        replica.avoided() && !view.getChain().learners().contains(replica.getIdentity())
            ? view.epochAgeMs()
            : Math.min(replica.durations().learnerMs(), view.epochAgeMs());
    // One that yields its disk to the node's members follows again after the overload.
    return (lacksMarker
            && learningMs >= Timeouts.DELETION_MS
            && replica.node().getDiskBacklogMs() == 0)
        || view.getRegisteredMembers().stream()
            .map(member -> member.node().findSuspicion(replica.getIdentity()))
            .anyMatch(
                suspicion -> suspicion != null && suspicion.delayMs() >= Timeouts.DELETION_MS);
  }
}
