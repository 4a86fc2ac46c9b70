package io.chainlog.controller.planning;

import io.chainlog.cluster.ChainActivity.HeadFaultReport;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import io.chainlog.controller.state.Change;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Moves the role of a head that runs, but is slow or not reached by its clients. A head that is
 * busy keeps it. The former head then gets an exponential backoff as head, so the role does not
 * return to it.
 */
final class HandoverPlanner {

  private HandoverPlanner() {}

  static Change.@Nullable PutLog planHandover(ChainHealth health, Placement placement) {
    ChainView view = health.getView();
    List<ReplicaView> members = health.getWorkingMembers();
    if (!view.log().isActive() || !health.getFailures().isEmpty()) {
      return null;
    }
    ReplicaView head = members.getFirst();
    ReplicaView successor = new Starvation(view).findSuccessor(health, placement);
    if (successor != null) {
      return ChainPlanner.planHandover(
          health, successor, "head %s %s".formatted(head.getId(), head.node().formatStarvation()));
    }
    if (!members.stream().allMatch(member -> member.node().isLive())) {
      return null;
    }
    HeadFaultReport faultReport =
        members.stream()
            .skip(1)
            .map(member -> member.getActivity(view.getEpoch()).headFaultReport())
            .max(Comparator.naturalOrder())
            .orElse(HeadFaultReport.NONE);
    String fault = findFault(health, head, faultReport);
    if (fault == null) {
      return null;
    }
    // Any head is better than one that no client reaches.
    boolean acceptsAnyTarget =
        faultReport == HeadFaultReport.UNREACHABLE && view.headAgeMs() >= Timeouts.NEW_HEAD_MS;
    return health.getRetainedMembers().stream()
        .filter(member -> !view.isHead(member) && ChainPlanner.canBecomeHead(view, member))
        // The next epoch would return the role.
        .filter(member -> member.hasDeduplicationState() || !head.hasDeduplicationState())
        .filter(
            member ->
                acceptsAnyTarget
                    || (member.node().acceptsHeadRole()
                        && placement.hasHeadCapacity(member.getId())))
        .min(
            Comparator.comparing((ReplicaView member) -> !isProvenTarget(view, member))
                .thenComparing(ChainPlanner.createHeadRanking(health, placement.getLoads())))
        .map(
            target ->
                ChainPlanner.planHandover(
                    health, target, "head %s %s".formatted(head.getId(), fault)))
        .orElse(null);
  }

  /** The clients that do not reach the head may reach only the members that report it. */
  private static boolean isProvenTarget(ChainView view, ReplicaView member) {
    return member.getActivity(view.getEpoch()).headFaultReport() == HeadFaultReport.UNREACHABLE
        && member.node().acceptsHeadRole();
  }

  private static @Nullable String findFault(
      ChainHealth health, ReplicaView head, HeadFaultReport faultReport) {
    // An idle head reports a backlog only for its last slow retries. They do not explain the
    // unanswered probes for which a gateway has given it a head backoff.
    boolean isIdleAndUnreached =
        faultReport == HeadFaultReport.UNREACHABLE
            && head.node().health().headBackoffActive()
            && !head.getActivity(health.getView().getEpoch()).busy();
    // The report of a head that is too busy to poll on time may be outdated.
    if ((health.getView().hasBacklog() && !isIdleAndUnreached)
        || head.node().getPollAgeMs() >= Timeouts.OVERDUE_POLL_MS) {
      return null;
    }
    // Another head would refuse appends for the same reason.
    boolean canAdmit =
        !isBlockedByRepair(health.getView(), head)
            && health.getWorkingMembers().stream()
                .anyMatch(member -> member.node().hasClusterTime())
            && health.getWorkingMembers().stream()
                .allMatch(
                    member -> member.node().hasMajorityContact() && !member.node().isDiskFull());
    if (faultReport == HeadFaultReport.UNREACHABLE && canAdmit) {
      return "is not reached by its clients";
    }
    // A backoff that removals of followers have caused says nothing about the head's link to
    // clients.
    if (health.getView().headAgeMs()
        < Math.max(Timeouts.NEW_HEAD_MS, health.getView().backoffMs())) {
      return null;
    }
    if (faultReport == HeadFaultReport.OVERLOADED && canAdmit) {
      return "is not busy, but many of its clients are late";
    }
    return !health.getView().defersSlownessChange()
            && health.isWorthReplacing(head)
            && (health.isSlow(head, Suspicion.Slowness.LASTING) || areFollowersPrompt(health))
        ? head.node().formatSlowness()
        : null;
  }

  /** Otherwise a link or the whole cluster may be slow, which another head would not change. */
  private static boolean areFollowersPrompt(ChainHealth health) {
    List<ReplicaView> followers = health.getWorkingMembers().stream().skip(1).toList();
    return followers.size() >= 2
        && followers.stream()
            .allMatch(
                reporter -> followers.stream().noneMatch(peer -> reportsDelays(reporter, peer)));
  }

  private static boolean reportsDelays(ReplicaView reporter, ReplicaView peer) {
    Suspicion suspicion = reporter.node().findSuspicion(peer.getIdentity());
    return suspicion != null
        && (suspicion.recentSeverity() != Suspicion.Severity.NONE
            || suspicion.slowness() != Suspicion.Slowness.NONE);
  }

  /** Returns whether appends wait for disk space, or retries for entries that no holder has. */
  private static boolean isBlockedByRepair(ChainView view, ReplicaView head) {
    ReplicaReport report = head.report();
    return view.getChain().repairs().outOfSpace()
        || (report != null
            && report.copy().blocker() == CopyProgress.Blocker.NO_SOURCE
            && view.countLiveCopies() == 0);
  }
}
