package io.chainlog.controller.planning;

import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.Suspicion.Slowness;
import io.chainlog.controller.state.CopyTarget;
import io.chainlog.controller.state.ReplicaMove;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The members of a running chain that have not failed, and which of them are due to leave. */
public final class ChainHealth {
  /** How soon a member should leave, in ascending order. */
  public enum RemovalPriority {
    NONE,
    /** Once another member has taken its place. */
    AFTER_REPLACEMENT,
    /** As soon as the chain can commit without it. */
    IMMEDIATE
  }

  /** Whether a replica should leave, and why. */
  public record RemovalPlan(RemovalPriority priority, String reason) {}

  private final ChainView view;
  private final SortedMap<String, String> failures;
  private final List<ReplicaView> workingMembers;

  /** One decision asks for each dozens of times. */
  private final IdentityHashMap<ReplicaView, RemovalPlan> removalPlans = new IdentityHashMap<>(4);

  private @Nullable List<ReplicaView> retainedMembers;
  private @Nullable List<ReplicaView> writableMembers;

  public ChainHealth(ChainView view) {
    this(view, findFailures(view));
  }

  ChainHealth(ChainView view, SortedMap<String, String> failures) {
    this.view = view;
    this.failures = failures;
    workingMembers =
        view.getRegisteredMembers().stream()
            .filter(member -> !failures.containsKey(member.getId()))
            .toList();
  }

  private static SortedMap<String, String> findFailures(ChainView view) {
    SortedMap<String, String> failures = FailureDetector.findFailures(view);
    ReplicaView starved = failures.isEmpty() ? new Starvation(view).findLeavingMember() : null;
    if (starved != null) {
      failures.put(starved.getId(), "it " + starved.node().formatStarvation());
    }
    return failures;
  }

  public ChainView getView() {
    return view;
  }

  /** Returns the evidence against each faulty member, by node id. */
  public SortedMap<String, String> getFailures() {
    return failures;
  }

  public List<ReplicaView> getWorkingMembers() {
    return workingMembers;
  }

  public List<ReplicaView> getRetainedMembers() {
    if (retainedMembers == null) {
      retainedMembers =
          workingMembers.stream()
              .filter(member -> getRemovalPriority(member) == RemovalPriority.NONE)
              .toList();
    }
    return retainedMembers;
  }

  public RemovalPriority getRemovalPriority(ReplicaView replica) {
    return getRemovalPlan(replica).priority();
  }

  public RemovalPlan getRemovalPlan(ReplicaView replica) {
    RemovalPlan plan = removalPlans.get(replica);
    if (plan == null) {
      plan = planRemoval(replica);
      removalPlans.put(replica, plan);
    }
    return plan;
  }

  private RemovalPlan planRemoval(ReplicaView replica) {
    NodeView node = replica.node();
    ReplicaMove move = view.log().move();
    if (node.isStopping()) {
      return new RemovalPlan(RemovalPriority.IMMEDIATE, "is stopping");
    }
    if (node.isDiskFull()) {
      return new RemovalPlan(RemovalPriority.IMMEDIATE, "has a full disk");
    }
    CopyTarget target = view.log().findCopyTarget(replica.getIdentity());
    if (target != null && !target.hasSpace()) {
      return new RemovalPlan(
          CopyPlanner.isExhausted(target, replica)
              ? RemovalPriority.IMMEDIATE
              : RemovalPriority.AFTER_REPLACEMENT,
          "has no space for the log");
    }
    if (isRedundantInOutage(replica)) {
      return new RemovalPlan(RemovalPriority.IMMEDIATE, "is no longer needed during the outage");
    }
    if (node.node().draining()) {
      return new RemovalPlan(RemovalPriority.AFTER_REPLACEMENT, "is draining");
    }
    if (move != null && move.sourceNode().equals(replica.getId())) {
      return new RemovalPlan(
          RemovalPriority.AFTER_REPLACEMENT, "passes its replica to " + move.targetNode());
    }
    if (!view.correlatedPollTimeout()
        && node.timeSinceLastPollMs() >= Timeouts.MEMBER_POLL_TIMEOUT_MS) {
      return new RemovalPlan(RemovalPriority.AFTER_REPLACEMENT, "does not reach the controllers");
    }
    if (isDueForSlownessRemoval(replica)) {
      return new RemovalPlan(RemovalPriority.AFTER_REPLACEMENT, node.formatSlowness());
    }
    // If no member has the whole log, another node's copy would stall at the same range.
    if (replica.isCopyStalled() && workingMembers.stream().anyMatch(ReplicaView::hasAllEntries)) {
      return new RemovalPlan(RemovalPriority.AFTER_REPLACEMENT, "makes no progress with its copy");
    }
    return new RemovalPlan(RemovalPriority.NONE, "");
  }

  /**
   * Returns whether {@code replica} lacks most of the log, and only fills a position that is kept
   * for a site that is down. A spare gets there when a member pauses and then returns.
   */
  boolean isRedundantInOutage(ReplicaView replica) {
    if (replica.hasAllEntries() || replica.isAwaitedWithSite()) {
      return false;
    }
    // To a new leader, each site is down until its first polls.
    long awaitedCount =
        view.listAwaitedHolders().stream()
            .filter(holder -> holder.node().timeSinceLastPollMs() >= Timeouts.UNREACHABLE_MS)
            .count();
    if (awaitedCount == 0 || 2 * replica.getStoredBytes() >= view.getLogBytes()) {
      return false;
    }
    List<ReplicaView> complete =
        view.listCompleteMembers().stream()
            .filter(member -> !failures.containsKey(member.getId()))
            .filter(member -> getRemovalPriority(member) == RemovalPriority.NONE)
            .toList();
    int vacancyCount = view.topic().chainLength() - complete.size();
    // A member that leaves only after its replacement keeps no position for the site.
    return complete.size() >= 2
        && view.listCompleteMembers().size() < view.topic().chainLength()
        && view.isQuorum(complete)
        && vacancyCount > 0
        && vacancyCount <= awaitedCount;
  }

  /** Returns the working members that need not leave at once. */
  List<ReplicaView> listWritableMembers() {
    if (writableMembers == null) {
      writableMembers =
          workingMembers.stream()
              .filter(member -> getRemovalPriority(member) != RemovalPriority.IMMEDIATE)
              .toList();
    }
    return writableMembers;
  }

  public int countWritableMembers() {
    return listWritableMembers().size();
  }

  /**
   * Returns how many members should join. Replacements make a chain at most one member longer,
   * unless it lacks a site.
   */
  public int countMissingMembers() {
    int chainLength = view.topic().chainLength();
    List<ReplicaView> retained = getRetainedMembers();
    List<ReplicaView> writable = listWritableMembers();
    return Math.max(
        view.countMissingSites(retained.size() >= chainLength ? retained : writable),
        Math.min(chainLength - retained.size(), chainLength + 1 - writable.size()));
  }

  /** Returns the positions for learners. */
  public Vacancies createVacancies() {
    return view.log().isFenced()
        ? Vacancies.createForRecovery(view, workingMembers)
        : new Vacancies(view, listWritableMembers(), getRetainedMembers(), countMissingMembers());
  }

  /** Returns whether too few members are left to commit. */
  public boolean isBelowMinimum() {
    return !view.isQuorum(listWritableMembers());
  }

  /**
   * Returns whether {@code candidate} would have much less to copy than a member that it can
   * replace.
   */
  public boolean savesCopying(ReplicaView candidate) {
    List<ReplicaView> retained = getRetainedMembers();
    return retained.stream()
        .filter(member -> !view.isServing(member))
        .filter(member -> view.hasLessToCopy(candidate, member))
        .anyMatch(
            member ->
                view.countMissingSites(
                        retained.stream()
                            .map(other -> other.isSameNode(member) ? candidate : other)
                            .toList())
                    == 0);
  }

  /** Returns whether two other replicas of a busy log report at least {@code slowness}. */
  boolean isSlow(ReplicaView member, Slowness slowness) {
    return isSlow(view, member, slowness);
  }

  static boolean isSlow(ChainView view, ReplicaView member, Slowness slowness) {
    return countReporters(view, member, suspicion -> suspicion.slowness().isAtLeast(slowness)) >= 2
        && view.isBusy();
  }

  /** Returns whether it slows appends, and its mean delay outweighs the cost of a change. */
  boolean isWorthReplacing(ReplicaView member) {
    return view.getAppendsPerSecond() > 0
        && isSlow(member, Slowness.PRESENT)
        && countReporters(
                view,
                member,
                suspicion ->
                    suspicion.meanDelayMs()
                        >= Math.max(
                            ChangeCost.estimateCost(view, member).getToleratedMeanMs(),
                            Starvation.getToleratedMeanMs(member)))
            >= 2;
  }

  private static int countReporters(
      ChainView view, ReplicaView member, Predicate<Suspicion> condition) {
    int reporterCount = 0;
    for (ReplicaView reporter : view.replicas().values()) {
      Suspicion suspicion = reporter.node().findSuspicion(member.getIdentity());
      reporterCount += suspicion != null && condition.test(suspicion) ? 1 : 0;
    }
    return reporterCount;
  }

  /**
   * A slow head first hands over, which ends most of its load and copies nothing. A copy slows its
   * target and its sources, so it is no reason for another one.
   */
  private boolean isDueForSlownessRemoval(ReplicaView member) {
    return !view.isHead(member)
        && (!view.defersSlownessChange() || workingMembers.size() > view.topic().chainLength())
        && (workingMembers.size() > view.topic().chainLength()
            ? isSlow(member, Slowness.PRESENT)
            : isWorthReplacing(member))
        && ((isSlow(member, Slowness.LASTING) && view.isFullyReplicated())
            || !Admission.listStandbys(view, workingMembers, member).isEmpty());
  }
}
