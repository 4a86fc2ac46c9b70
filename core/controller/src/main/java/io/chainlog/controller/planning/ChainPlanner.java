package io.chainlog.controller.planning;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Suspicion.Severity;
import io.chainlog.cluster.Suspicion.Slowness;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.planning.ChainHealth.RemovalPriority;
import io.chainlog.controller.state.Change;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Computes the next epoch of a running chain: one procedure for failures, joins and handovers. */
final class ChainPlanner {
  private final ChainView view;
  private final ChainHealth health;
  private final List<ReplicaView> members;
  private final List<String> reasons = new ArrayList<>();
  private boolean hasJoined;

  private ChainPlanner(ChainHealth health) {
    this.view = health.getView();
    this.health = health;
    members = new ArrayList<>(health.getWorkingMembers());
    health
        .getFailures()
        .forEach((id, evidence) -> reasons.add(HeadClause.formatFailure(id, evidence)));
  }

  /** Returns the next epoch, or null if the present one stays. */
  static Change.@Nullable PutLog planEpoch(ChainHealth health, NodeLoads loads) {
    if (isWholeAndRetained(health)) {
      return null;
    }
    Change.PutLog plan = new ChainPlanner(health).createPlan(loads);
    if (plan == null && isHeadIsolated(health)) {
      var failures = new TreeMap<>(health.getFailures());
      failures.put(health.getWorkingMembers().getFirst().getId(), "no learner reaches it");
      return planEpoch(new ChainHealth(health.getView(), failures), loads);
    }
    if (plan == null || plan.log().isFenced()) {
      return plan;
    }
    // A member that does not reach the controllers works on in its epoch, but learns no new one.
    var failures = new TreeMap<>(health.getFailures());
    for (ReplicaView member : health.getWorkingMembers()) {
      long timeSinceLastPollMs = member.node().timeSinceLastPollMs();
      if (timeSinceLastPollMs >= Timeouts.UNREACHABLE_MS
          && !health.getView().correlatedPollTimeout()) {
        failures.put(member.getId(), "it has not polled for %d ms".formatted(timeSinceLastPollMs));
      } else if (!member.node().isLive() && health.getFailures().isEmpty()) {
        return null;
      }
    }
    if (failures.size() > health.getFailures().size()) {
      return planEpoch(new ChainHealth(health.getView(), failures), loads);
    }
    // An epoch of unreachable members commits nothing, and if their disks are gone, nothing covers
    // it.
    return health.getWorkingMembers().stream()
            .map(ReplicaView::node)
            .anyMatch(node -> node.isLive() && node.getPollAgeMs() < Timeouts.OVERDUE_POLL_MS)
        ? plan
        : null;
  }

  /** Returns whether no rule below can change the chain, which holds in most decisions. */
  private static boolean isWholeAndRetained(ChainHealth health) {
    ChainView view = health.getView();
    return health.getFailures().isEmpty()
        && view.getChain().members().size() == view.topic().chainLength()
        && health.getRetainedMembers().size() == view.topic().chainLength()
        && view.isFullyReplicated();
  }

  /**
   * Returns whether the head is the last working member, and reaches neither a restarted member nor
   * a spare. Once it has reported in a fenced epoch, that member may lead instead.
   */
  private static boolean isHeadIsolated(ChainHealth health) {
    ChainView view = health.getView();
    List<ReplicaView> members = health.getWorkingMembers();
    List<ReplicaView> learners = view.getRegisteredLearners();
    return members.size() == 1
        && view.topic().minChainLength() > 1
        && view.isHead(members.getFirst())
        && !members.getFirst().avoided()
        && !view.hasUsefulReadyLearner(members.getFirst())
        && learners.stream().filter(view::isStalledLearner).count() >= 2
        && learners.stream()
            .filter(view::isStalledLearner)
            .anyMatch(learner -> view.log().dependsOnStorage(learner.getIdentity()));
  }

  /**
   * Returns an epoch with the same members, all of which must be working, and {@code head} first.
   * The former head goes last, so that it is not the next successor.
   */
  static Change.PutLog planHandover(ChainHealth health, ReplicaView head, String reason) {
    var planner = new ChainPlanner(health);
    planner.members.addLast(planner.members.removeFirst());
    planner.moveToFront(head);
    planner.reasons.add(reason);
    return planner.createEpoch(planner.listMembers());
  }

  private Change.@Nullable PutLog createPlan(NodeLoads loads) {
    ReplicaView head = chooseHead(loads);
    if (head == null) {
      return planFence();
    }
    moveToFront(head);
    if (view.log().isActive() || !health.getFailures().isEmpty()) {
      admitLearners();
      removeMembers();
    }
    List<ChainMember> next = listMembers();
    if (!view.isQuorum(members)) {
      if (view.isHead(head)) {
        return null;
      }
      // Learners follow the head, so it must change. All others stay listed until they are ready.
      next = new ArrayList<>(next.subList(0, 1));
      for (ChainMember member : view.getChain().members()) {
        if (!member.identity().equals(head.getIdentity())) {
          next.add(member);
        }
      }
    }
    if (next.stream()
        .map(ChainMember::identity)
        .toList()
        .equals(view.log().getMemberIdentities())) {
      return null;
    }
    return view.hasAllCommits(head) ? createEpoch(next) : planFence();
  }

  /** Returns whether {@code member} can take over without a fence. */
  static boolean canBecomeHead(ChainView view, ReplicaView member) {
    return member.node().isLive() && member.canBeHead() && view.hasAllCommits(member);
  }

  /**
   * Orders candidates for the head's role. The second member wins a tie, because clients keep a
   * connection to it and it has the longest log. Nodes rejoin as tails, so that alone would gather
   * heads on the nodes that never fail; a node with clearly less headroom than another loses.
   */
  static Comparator<ReplicaView> createHeadRanking(ChainHealth health, NodeLoads loads) {
    ChainView view = health.getView();
    List<ReplicaView> members = health.getWorkingMembers();
    Comparator<ReplicaView> byFitness =
        Comparator.comparing(health::getRemovalPriority)
            .thenComparing(member -> !member.node().acceptsHeadRole())
            .thenComparing(member -> !member.hasAllEntries());
    // The clients of a stopping head have already moved to the second member.
    if (members.stream().anyMatch(member -> view.isHead(member) && member.node().isStopping())) {
      return byFitness;
    }
    return byFitness.thenComparing(
        HeadBalancer.createSuccessorRanking(
            members.stream().filter(member -> !view.isHead(member)).map(ReplicaView::node).toList(),
            loads.getLogLoad(view.getChain().logId()),
            loads));
  }

  private @Nullable ReplicaView chooseSuccessor(NodeLoads loads) {
    return members.stream()
        .filter(member -> !view.isHead(member) && canBecomeHead(view, member))
        .min(createHeadRanking(health, loads))
        .orElse(null);
  }

  private @Nullable ReplicaView chooseHead(NodeLoads loads) {
    ReplicaView successor = chooseSuccessor(loads);
    if (members.isEmpty() || !view.isHead(members.getFirst())) {
      return successor;
    }
    ReplicaView head = members.getFirst();
    if (successor == null) {
      return head;
    }
    if (isNeededForReads(head)) {
      return head;
    }
    // Retention by size counts the head's entries, and only a trim can free the full disks.
    for (ReplicaView member : members) {
      if (view.lacksSpace(head) && isNeededForReads(member) && canBecomeHead(view, member)) {
        reasons.add("head %s has no space for the log".formatted(head.getId()));
        return member;
      }
    }
    if (head.durations().incompleteMs() >= Timeouts.INCOMPLETE_HEAD_MS
        && (!head.canBeHead()
            || (successor.hasDeduplicationState() && !mustHandOver(successor, head)))) {
      reasons.add("head %s lacks deduplication state".formatted(head.getId()));
      return successor;
    }
    if (mustHandOver(head, successor)) {
      reasons.add("head %s %s".formatted(head.getId(), health.getRemovalPlan(head).reason()));
      return successor;
    }
    return head;
  }

  /** Returns whether {@code head} is due to leave, and sooner than {@code successor}. */
  private boolean mustHandOver(ReplicaView head, ReplicaView successor) {
    RemovalPriority priority = health.getRemovalPriority(head);
    return health.getRemovalPriority(successor).compareTo(priority) < 0
        && (priority == RemovalPriority.IMMEDIATE || isReplaced(head));
  }

  private void admitLearners() {
    Vacancies vacancies = health.createVacancies();
    List<ReplicaView> retainedMembers = health.getRetainedMembers();
    List<ReplicaView> readyLearners =
        Stream.concat(
                Admission.listLearners(view, retainedMembers, getAdmissionLimit()).stream(),
                Admission.listReturningHolders(health).stream())
            .distinct()
            .sorted(Comparator.comparingLong(view::estimateBytesToCopy))
            .sorted(
                Comparator.comparing(learner -> Admission.assessLearner(learner, retainedMembers)))
            .sorted(Comparator.comparing(view::avoidsStarvedNode))
            .sorted(Comparator.comparing(learner -> learner.node().isDiskFull()))
            .toList();
    for (ReplicaView learner : readyLearners) {
      if (hasJoined && view.isQuorum(members) && view.avoidsStarvedNode(learner)) {
        continue;
      }
      if (vacancies.tryFill(learner)
          || (!hasJoined && health.savesCopying(learner))
          || (isNeededForReads(learner) && countMembers(ReplicaView::hasAllEntries) == 0)) {

        hasJoined = true;
        members.add(learner);
        reasons.add(
            "%s joins with %d bytes to copy%s"
                .formatted(
                    learner.getId(),
                    view.estimateBytesToCopy(learner),
                    isCopyDeferred(learner) ? ", deferred for a holder" : ""));
      }
    }
  }

  private boolean isCopyDeferred(ReplicaView learner) {
    return !view.lacksSpace(learner)
        && view.getChain().repairs().getCopyStartOffset(learner.getId()) > 0;
  }

  private Severity getAdmissionLimit() {
    if (health.isBelowMinimum()) {
      return Severity.FAILED;
    }
    return health.countWritableMembers() < view.topic().chainLength()
        ? Severity.STALLED
        : Severity.LATE;
  }

  private void removeMembers() {
    for (ReplicaView member : List.copyOf(members.subList(1, members.size())).reversed()) {
      boolean canLeave =
          switch (health.getRemovalPriority(member)) {
            case NONE -> false;
            case AFTER_REPLACEMENT -> isReplaced(member);
            case IMMEDIATE ->
                view.isQuorum(listOthers(member, _ -> true))
                    && !(isNeededForReads(member) && countMembers(this::isNeededForReads) == 1);
          };
      if (canLeave) {
        members.remove(member);
        if (!view.isHead(member)) {
          reasons.add(member.getId() + " " + health.getRemovalPlan(member).reason());
        }
      }
    }
    while (countMembers(this::isRetained) > view.topic().chainLength()) {
      ReplicaView surplus =
          members.subList(1, members.size()).reversed().stream()
              .filter(this::isRetained)
              .filter(member -> view.countMissingSites(listOthers(member, this::isRetained)) == 0)
              .filter(member -> !isLastCopy(member) && !isNeededForMaintenance(member))
              .max(
                  Comparator.<ReplicaView>comparingLong(
                          m -> m.hasAllEntries() ? -1 : view.estimateBytesToCopy(m))
                      .thenComparing(this::sharesSite))
              .orElse(null);
      if (surplus == null) {
        return;
      }
      members.remove(surplus);
      reasons.add("%s is surplus and has the most to copy".formatted(surplus.getId()));
    }
  }

  /** Returns whether the other members make a full chain with enough whole copies. */
  private boolean isReplaced(ReplicaView leaving) {
    List<ReplicaView> remaining =
        listOthers(
            leaving, member -> health.getRemovalPriority(member) != RemovalPriority.IMMEDIATE);
    return !isNeededForMaintenance(leaving)
        && remaining.size() >= view.topic().chainLength()
        && view.isQuorum(remaining)
        && replacesCopy(
            remaining.stream().filter(view::isServing).filter(ReplicaView::hasAllEntries).toList(),
            leaving);
  }

  /**
   * Returns whether {@code member} has a full disk and the whole log, which no writable member has.
   * One such member stays, although it blocks appends, because only members serve reads.
   */
  private boolean isNeededForReads(ReplicaView member) {
    NodeView node = member.node();
    return node.isDiskFull()
        && node.isLive()
        && !node.isStopping()
        && member.hasAllEntries()
        && members.stream()
            .filter(ReplicaView::hasAllEntries)
            .allMatch(other -> health.getRemovalPriority(other) == RemovalPriority.IMMEDIATE);
  }

  private boolean sharesSite(ReplicaView member) {
    return listOthers(member, this::isRetained).stream()
        .anyMatch(other -> other.getSite().equals(member.getSite()));
  }

  private boolean isLastCopy(ReplicaView member) {
    return member.hasAllEntries() && countMembers(ReplicaView::hasAllEntries) == 1;
  }

  /** Returns whether the log could not commit without it, once the members in maintenance stop. */
  private boolean isNeededForMaintenance(ReplicaView leaving) {
    return countMembers(member -> member.node().isInMaintenance()) > 0
        && !leaving.node().isInMaintenance()
        && leaving.node().isLive()
        && leaving.hasAllEntries()
        && !view.isQuorum(listOthers(leaving, member -> !member.node().isInMaintenance()));
  }

  private boolean replacesCopy(List<ReplicaView> complete, ReplicaView leaving) {
    NodeView node = leaving.node();
    if (!view.isServing(leaving) || !node.isLive()) {
      return true;
    }
    // A slow member keeps its replica until the chain is whole, so it need not wait for the copy.
    boolean isSlow = health.isSlow(leaving, Slowness.PRESENT) && !node.node().draining();
    return isSlow
        ? complete.size() >= view.topic().minChainLength()
        : complete.size() >= view.topic().chainLength() && view.isQuorum(complete);
  }

  private boolean isRetained(ReplicaView member) {
    return health.getRemovalPriority(member) == RemovalPriority.NONE;
  }

  private long countMembers(Predicate<ReplicaView> condition) {
    return members.stream().filter(condition).count();
  }

  private List<ReplicaView> listOthers(ReplicaView excluded, Predicate<ReplicaView> condition) {
    return members.stream()
        .filter(member -> !member.isSameNode(excluded))
        .filter(condition)
        .toList();
  }

  private void moveToFront(ReplicaView head) {
    members.remove(head);
    members.addFirst(head);
  }

  private List<ChainMember> listMembers() {
    var next = new ArrayList<ChainMember>();
    for (ReplicaView member : members) {
      boolean isServing = view.isMember(member) ? view.isServing(member) : member.hasAllEntries();
      next.add(
          new ChainMember(
              member.getIdentity(),
              isServing ? ChainMember.State.SERVING : ChainMember.State.SYNCING));
    }
    return next;
  }

  private Change.PutLog createEpoch(List<ChainMember> next) {
    Reconfiguration.Kind kind;
    if (!health.getFailures().isEmpty()) {
      kind = Reconfiguration.Kind.FAILURE;
    } else {
      kind = hasJoined ? Reconfiguration.Kind.JOIN : Reconfiguration.Kind.PLANNED;
    }
    reasons.addFirst(HeadClause.formatSuccession(view, members.getFirst()));
    return new Change.PutLog(
        view.log()
            .editLog()
            .setLearners(listLearners())
            .startEpoch(next, view.baseEpoch())
            .buildLog(),
        createCause(kind));
  }

  /** A member that is removed for its delay follows on, so that it can soon return. */
  private List<NodeIdentity> listLearners() {
    var learners = new ArrayList<>(view.getChain().learners());
    for (ReplicaView member : view.getRegisteredMembers()) {
      boolean isDelayed =
          health.getFailures().containsKey(member.getId())
              || member.node().health().starved()
              || health.isSlow(member, Slowness.PRESENT);
      if (isDelayed && member.node().isUsable() && !member.isDiverged()) {
        learners.add(member.getIdentity());
      }
    }
    return learners;
  }

  private Change.@Nullable PutLog planFence() {
    List<NodeIdentity> identities = view.log().getMemberIdentities();
    // If no member's node can report, a fence gains nothing, and the chain may still be working.
    boolean canAnyReport =
        identities.stream()
            .map(identity -> view.getReplica(identity).node())
            .anyMatch(node -> node.isPolling() || node.isLost());
    // A head that still polls may be chosen again, and must not be fenced in a tight loop.
    boolean isHeadLive =
        view.isRegistered(identities.getFirst())
            && view.getReplica(identities.getFirst()).node().isLive();
    if (!canAnyReport || (isHeadLive && view.epochAgeMs() < Timeouts.REFENCE_MS)) {
      return null;
    }
    reasons.add("no complete member covers the log alone");
    return new Change.PutLog(
        view.log().editLog().fenceEpoch(view.baseEpoch()).buildLog(),
        createCause(Reconfiguration.Kind.FENCE));
  }

  private Change.Cause createCause(Reconfiguration.Kind kind) {
    return new Change.Cause(
        kind, List.copyOf(health.getFailures().keySet()), String.join("; ", reasons));
  }
}
