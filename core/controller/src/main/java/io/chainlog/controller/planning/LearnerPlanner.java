package io.chainlog.controller.planning;

import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import io.chainlog.controller.state.ReplicaMove;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the learners of a log: former members first, then spares. */
final class LearnerPlanner {
  /** A stalled learner stays while others are recruited, because it may only be slow. */
  private static final int MAX_STALLED_LEARNERS = 2;

  private final ChainView view;
  private final ChainHealth health;
  private final Placement placement;
  private final boolean isUrgent;
  private final long logBytes;

  private LearnerPlanner(ChainHealth health, Placement placement) {
    this.view = health.getView();
    this.health = health;
    this.placement = placement;
    logBytes = view.getLogBytes();
    isUrgent = view.log().isFenced() || health.isBelowMinimum() || requiresLeavingLearner(view);
  }

  /**
   * A learner's suspicions affect which members count as failed. A full or draining learner whose
   * removal makes the repair urgent would be recruited again by the next decision.
   */
  private static boolean requiresLeavingLearner(ChainView view) {
    var remainingLearners =
        view.getChain().learners().stream()
            .filter(learner -> !isLeaving(view.getReplica(learner).node()))
            .toList();
    return remainingLearners.size() < view.getChain().learners().size()
        && new ChainHealth(
                view.withLog(view.log().editLog().setLearners(remainingLearners).buildLog()))
            .isBelowMinimum();
  }

  private static boolean isLeaving(NodeView node) {
    return node.isDiskFull() || node.node().draining();
  }

  static List<ReplicaView> planLearners(ChainHealth health, Placement placement) {
    ChainView view = health.getView();
    if (view.getChain().members().isEmpty()) {
      return List.of();
    }
    if (view.awaitsArchive()) {
      // The reference may yet replace its end, so a new learner has nothing to align with.
      return view.getRegisteredLearners();
    }
    var planner = new LearnerPlanner(health, placement);
    var chosen = new ArrayList<>(planner.chooseLearners());
    planner.addRequestIdSources(chosen);
    planner.addFullHolder(chosen);
    // A new learner on a full or draining node stays too, but fills no vacancy.
    return Stream.concat(
            view.getRegisteredLearners().stream()
                .filter(
                    learner ->
                        chosen.stream().anyMatch(learner::isSameNode)
                            || (isNewLearner(learner) && canReplicate(learner))),
            chosen.stream()
                .filter(learner -> !view.getChain().learners().contains(learner.getIdentity())))
        .toList();
  }

  /** A new learner stays briefly, so that a flapping suspicion does not cost a command each. */
  private static boolean isNewLearner(ReplicaView learner) {
    return learner.durations().listingMs() < Timeouts.LIVE_MS;
  }

  private List<ReplicaView> chooseLearners() {
    List<ReplicaView> learners =
        view.getRegisteredLearners().stream().filter(this::canRemainLearner).toList();
    if (!view.hasLiveFirstMember()) {
      // No learner can become ready, so another choice would only cost a command.
      return learners;
    }
    if (view.log().isFenced() || health.countMissingMembers() > 0) {
      return recruitLearners(learners);
    }
    // Until the epoch is active, the members may still report a failed one again.
    if (!view.log().isActive() || learners.stream().anyMatch(LearnerPlanner::isNewLearner)) {
      return learners;
    }
    List<ReplicaView> cheaperReplica = chooseCheaperReplica();
    return cheaperReplica.isEmpty()
        ? StandbyPlanner.retainStandby(view, learners, placement)
        : cheaperReplica;
  }

  /**
   * A holder exports only the request ids of entries that it knows to be committed, and trimmed
   * entries are not copied. As a learner it receives the commit offset.
   */
  private void addRequestIdSources(List<ReplicaView> learners) {
    List<ReplicaView> members = view.getRegisteredMembers();
    if (!view.hasLiveFirstMember()
        || members.stream().anyMatch(ReplicaView::hasDeduplicationState)) {
      return;
    }
    for (ReplicaView holder : view.replicas().values()) {
      ReplicaReport report = holder.report();
      if (report != null
          && report.commitOffset()
              < Math.min(report.durablePosition().offset(), view.getChain().trimOffset())
          && isCandidate(holder, learners.stream().map(ReplicaView::node).toList())) {
        learners.add(holder);
      }
    }
  }

  /** Only members serve reads, so a full holder returns if no member has the whole log. */
  private void addFullHolder(List<ReplicaView> learners) {
    if (!view.log().isActive()
        || !view.hasLiveFirstMember()
        || Stream.concat(view.getRegisteredMembers().stream(), learners.stream())
            .anyMatch(replica -> replica.report() == null || replica.hasAllEntries())) {
      return;
    }
    view.replicas().values().stream()
        .filter(holder -> holder.node().isLive() && holder.node().isDiskFull())
        .filter(holder -> holder.hasAllEntries() && canReplicate(holder))
        .max(
            Comparator.comparing(
                    (ReplicaView holder) ->
                        view.getChain().learners().contains(holder.getIdentity()))
                .thenComparing(ReplicaView::getEndPosition))
        .ifPresent(learners::add);
  }

  private List<ReplicaView> recruitLearners(List<ReplicaView> learners) {
    long stalledCount = learners.stream().filter(view::isStalledLearner).count();
    Vacancies vacancies = health.createVacancies();
    learners.stream().filter(this::isExpectedToJoin).forEach(vacancies::tryFill);
    var chosen = new ArrayList<ReplicaView>();
    for (ReplicaView learner : learners) {
      if (view.isStalledLearner(learner) && stalledCount > MAX_STALLED_LEARNERS) {
        stalledCount--;
      } else {
        chosen.add(learner);
      }
    }
    while (!vacancies.isEmpty() && !placement.isExhausted()) {
      ReplicaView candidate = findCandidate(chosen, vacancies);
      if (candidate == null) {
        break;
      }
      chosen.add(candidate);
      if (canFillVacancy(candidate)) {
        vacancies.tryFill(candidate);
      }
      placement.recordReplica(view, candidate.node());
    }
    return chosen;
  }

  /** A full learner lets a log recover and serve reads, but appends need another one. */
  private boolean canFillVacancy(ReplicaView learner) {
    return view.log().isFenced() || !learner.node().isDiskFull();
  }

  /** A busy chain does not stay short for the sake of a removed member that is still stalled. */
  private boolean isExpectedToJoin(ReplicaView learner) {
    return canFillVacancy(learner)
        && !view.isStalledLearner(learner)
        && !view.avoidsStarvedNode(learner)
        && !(view.isBusy()
            && view.shortMs() >= Timeouts.BUSY_SPARE_DELAY_MS
            && Admission.assessLearner(learner, health.getRetainedMembers())
                .isAtLeast(Suspicion.Severity.STALLED));
  }

  private @Nullable ReplicaView findCandidate(List<ReplicaView> learners, Vacancies vacancies) {
    var peers = new ArrayList<NodeView>();
    learners.forEach(learner -> peers.add(learner.node()));
    health.getRetainedMembers().forEach(member -> peers.add(member.node()));
    var nextMembers = new ArrayList<>(health.listWritableMembers());
    learners.stream()
        .filter(learner -> canFillVacancy(learner) && !view.isStalledLearner(learner))
        .forEach(nextMembers::add);
    boolean isRequiredToCommit = !view.isQuorum(nextMembers);
    boolean allowsSpare = isRequiredToCommit || (isSpareDue() && hasUnreservedVacancy(learners));
    boolean allowsIdleNode =
        !view.log().isFenced()
            && view.isBusy()
            && view.shortMs() >= Timeouts.BUSY_SPARE_DELAY_MS
            && hasUnreservedVacancy(learners);
    boolean isPlanned = !isUrgent && health.countWritableMembers() >= view.topic().chainLength();
    List<ReplicaView> candidates =
        (allowsSpare
                ? placement.listCandidates(view)
                : Stream.concat(
                    view.replicas().values().stream(),
                    allowsIdleNode ? placement.listIdleCandidates(view) : Stream.empty()))
            .filter(
                candidate -> isCandidate(candidate, peers) && vacancies.acceptsReplica(candidate))
            .filter(candidate -> isRequiredToCommit || !view.avoidsStarvedNode(candidate))
            // A stalled learner that this decision drops must not be its own replacement.
            .filter(candidate -> !view.getChain().learners().contains(candidate.getIdentity()))
            .filter(
                candidate ->
                    allowsSpare
                        || isFormerMember(candidate)
                        || (allowsIdleNode
                            && placement.getLoads().countReplicas(candidate.getId()) == 0))
            .filter(candidate -> !isPlanned || acceptsPlannedCopy(candidate.node()))
            .toList();
    List<ReplicaView> lastingCandidates =
        candidates.stream()
            .filter(
                candidate ->
                    fitsCopy(candidate) && placement.getSpace().fitsGrowth(view, candidate))
            .toList();
    // Only redundancy or an operator's order justifies a disk that its logs will outgrow.
    if (!lastingCandidates.isEmpty() || (isPlanned && !isMemberOrderedToLeave())) {
      candidates = lastingCandidates;
    }
    ReplicaView best =
        placement.chooseReplica(view, peers, candidates.stream().filter(this::fitsCopy));
    if (best == null) {
      return isRequiredToCommit ? findEmergencyMember(candidates) : null;
    }
    if (!isPlanned) {
      return isRequiredToCommit || best.report() != null || placement.tryRecruit(best.node())
          ? best
          : null;
    }
    // A planned copy waits for its turn on a node before it takes a worse site, host or rack.
    int maxCost = Placement.computeDomainCost(best.node(), peers);
    return placement.chooseReplica(
        view,
        peers,
        candidates.stream()
            .filter(
                candidate -> placement.hasCopyCapacity(candidate.getId()) && fitsCopy(candidate))
            .filter(candidate -> Placement.computeDomainCost(candidate.node(), peers) <= maxCost));
  }

  private boolean isMemberOrderedToLeave() {
    return view.log().move() != null
        || health.getWorkingMembers().stream()
            .anyMatch(member -> member.node().node().draining() || view.lacksSpace(member));
  }

  /** The delay also leaves the first choice of spares to the logs that cannot commit. */
  private boolean isSpareDue() {
    if (view.log().isFenced()) {
      // A fenced log needs a head first, and a spare would have to copy everything.
      return view.getRegisteredLearners().stream().allMatch(view::isStalledLearner);
    }
    return view.shortMs() >= Timeouts.SPARE_DELAY_MS
        || new Starvation(view).needsSpare()
        || (!isUrgent && view.getChain().members().size() >= view.topic().chainLength());
  }

  /** Returns a node that lets the log commit, although it has no space for the older entries. */
  private @Nullable ReplicaView findEmergencyMember(List<ReplicaView> candidates) {
    return candidates.stream()
        .filter(new CopyPlanner(view, placement)::hasEmergencySpace)
        .min(
            Comparator.comparing(ReplicaView::avoided)
                .thenComparingLong(
                    candidate -> placement.getSpace().computeMissingBytes(view, candidate)))
        .orElse(null);
  }

  private boolean fitsCopy(ReplicaView replica) {
    return placement.getSpace().fitsCopy(view, replica);
  }

  /** Returns whether more members are missing than will return from maintenance or with a site. */
  private boolean hasUnreservedVacancy(List<ReplicaView> learners) {
    long reservedCount =
        view.replicas().values().stream()
                .filter(holder -> holder.node().isInMaintenanceFor(view.getChain().logId()))
                .filter(holder -> !holder.node().node().draining())
                .filter(
                    holder ->
                        health.getRetainedMembers().stream()
                            .noneMatch(member -> member.getId().equals(holder.getId())))
                .count()
            + countVacanciesOfSiteOutage();
    long otherLearnerCount =
        learners.stream()
            .filter(learner -> !learner.node().isInMaintenance() && !view.isStalledLearner(learner))
            .filter(learner -> !learner.isAwaitedWithSite())
            .count();
    return reservedCount == 0 || health.countMissingMembers() > reservedCount + otherLearnerCount;
  }

  /** The position of a log's second copy is never kept vacant. */
  private long countVacanciesOfSiteOutage() {
    return Math.clamp(
        view.topic().chainLength() - Math.max(2, health.countWritableMembers()),
        0,
        view.listAwaitedHolders().stream()
            .filter(holder -> !holder.node().isInMaintenance())
            .count());
  }

  private boolean acceptsPlannedCopy(NodeView node) {
    ReplicaMove move = view.log().move();
    return node.acceptsPlannedRole()
        && (move == null
            || move.targetNode().equals(node.getId())
            // The target has joined, so the missing member is one that failed during the move.
            || view.log().getMemberIds().contains(move.targetNode()));
  }

  /**
   * Returns a replica that should replace a member which has much more to copy, if one exists. One
   * that is slow follows the log meanwhile, or it would soon lack as much as that member.
   */
  private List<ReplicaView> chooseCheaperReplica() {
    if (view.log().move() != null) {
      // Displacing the target would cancel the move, and the balancer would plan it again.
      return List.of();
    }
    return view.replicas().values().stream()
        .filter(replica -> isCandidate(replica, List.of()))
        .filter(replica -> !replica.avoided() || replica.node().isSlow())
        .filter(health::savesCopying)
        .filter(this::fitsCopy)
        .min(
            Comparator.comparing((ReplicaView replica) -> replica.node().isSlow())
                .thenComparingLong(view::estimateBytesToCopy))
        .map(List::of)
        .orElse(List.of());
  }

  /** A spare that was displaced early in its copy is a holder too, and is no better than others. */
  private boolean isFormerMember(ReplicaView holder) {
    return holder.report() != null
        && (view.log().isFenced()
            || holder.hasDeduplicationState()
            || view.log().findCopyTarget(holder.getIdentity()) != null
            || holder.getStoredBytes() >= logBytes / 2);
  }

  private boolean isCandidate(ReplicaView replica, List<NodeView> learners) {
    NodeView node = replica.node();
    return node.isLive()
        && canRemainLearner(replica)
        && (isUrgent || node.isAvailable() || node.isInMaintenanceFor(view.getChain().logId()))
        && !view.isMember(replica)
        && learners.stream().noneMatch(learner -> learner.getId().equals(replica.getId()));
  }

  /** A full or draining node is used only for a replica that it has and that the log needs. */
  private boolean canRemainLearner(ReplicaView replica) {
    NodeView node = replica.node();
    boolean returnsFromMaintenance =
        node.isInMaintenanceFor(view.getChain().logId())
            && !node.isDiskFull()
            && health.countWritableMembers() < view.topic().chainLength();
    return canReplicate(replica)
        && (view.log().isFenced() || !health.isRedundantInOutage(replica))
        && (!isLeaving(node) || ((isUrgent || returnsFromMaintenance) && replica.report() != null));
  }

  private static boolean canReplicate(ReplicaView replica) {
    NodeView node = replica.node();
    return !node.isLost()
        && !node.isStopping()
        && !node.disconnected()
        && node.timeSinceLastPollMs() < Timeouts.LIVE_MS
        && !replica.isDiverged();
  }
}
