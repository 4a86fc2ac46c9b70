package io.chainlog.controller.planning;

import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.Suspicion.Severity;
import java.util.List;

/**
 * Decides which learners would not delay a chain. A learner may join if the evidence against it is
 * milder than the problem that it solves: {@code LATE} for a swap, {@code STALLED} for a short
 * chain and {@code FAILED} for a chain that cannot commit.
 */
final class Admission {
  private Admission() {}

  /** Returns the caught-up learners with evidence below {@code limit} beside {@code members}. */
  static List<ReplicaView> listLearners(ChainView view, List<ReplicaView> members, Severity limit) {
    return view.getRegisteredLearners().stream()
        .filter(learner -> view.isReadyToJoin(learner) && !learner.awaitsCatalog())
        .filter(learner -> !assessLearner(learner, members).isAtLeast(limit))
        .filter(learner -> limit == Severity.FAILED || !view.avoidsStarvedNode(learner))
        .filter(learner -> !Severity.LATE.isAtLeast(limit) || !isSlow(view, learner))
        .toList();
  }

  /**
   * Returns the learners that may displace a member with much more to copy. That is worth a
   * probation for lateness, which the noise of healthy machines can prolong for minutes.
   */
  static List<ReplicaView> listReturningHolders(ChainHealth health) {
    ChainView view = health.getView();
    return listLearners(view, health.getRetainedMembers(), Severity.STALLED).stream()
        .filter(health::savesCopying)
        .filter(learner -> !isSlow(view, learner))
        .toList();
  }

  /** Other holders can make it slow too, and the next epoch would then swap it out again. */
  private static boolean isSlow(ChainView view, ReplicaView learner) {
    return ChainHealth.isSlow(view, learner, Suspicion.Slowness.PRESENT)
        || (learner.node().health().starved() && view.isBusy());
  }

  /** Returns the learners that can take the role of {@code leaving} at no cost to the chain. */
  static List<ReplicaView> listStandbys(
      ChainView view, List<ReplicaView> members, ReplicaView leaving) {
    List<ReplicaView> others =
        members.stream().filter(other -> !other.isSameNode(leaving)).toList();
    List<NodeView> nodes = others.stream().map(ReplicaView::node).toList();
    int sharedDomainCount = Placement.countSharedDomains(leaving.node(), nodes);
    return listLearners(view, others, Severity.LATE).stream()
        .filter(learner -> learner.hasAllEntries() && learner.node().isAvailable())
        .filter(learner -> Placement.countSharedDomains(learner.node(), nodes) <= sharedDomainCount)
        .filter(
            learner -> view.countMissingSites(others) == 0 || view.addsMissingSite(others, learner))
        .toList();
  }

  /**
   * Returns the worst evidence, present or on probation, between a learner and any member. A
   * warm-up after a planned restart counts as a stall; see journal/operations-trial.md.
   */
  static Severity assessLearner(ReplicaView learner, List<ReplicaView> members) {
    Severity worst = learner.node().isAwaitingWarmUp() ? Severity.STALLED : Severity.NONE;
    for (ReplicaView member : members) {
      Suspicion ofLearner = member.node().findSuspicion(learner.getIdentity());
      if (ofLearner != null) {
        boolean isSlow = ofLearner.slowness().isAtLeast(Suspicion.Slowness.PRESENT);
        worst = selectWorse(worst, isSlow ? Severity.LATE : Severity.NONE);
        worst = selectWorse(worst, selectWorse(ofLearner.severity(), ofLearner.recentSeverity()));
      }
      Suspicion ofMember = learner.node().findSuspicion(member.getIdentity());
      if (ofMember != null && ofMember.reason() != Suspicion.Reason.DISK_STALLED) {
        worst = selectWorse(worst, ofMember.severity());
      }
    }
    return worst;
  }

  private static Severity selectWorse(Severity first, Severity second) {
    return first.isAtLeast(second) ? first : second;
  }
}
