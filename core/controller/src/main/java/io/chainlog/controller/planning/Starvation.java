package io.chainlog.controller.planning;

import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion;
import java.util.List;

/**
 * Decides when a starved member loses its role. It answers in time and so counts as busy, but its
 * backlog may grow for as long as it stays. The more a change costs, and the more hosts steal, the
 * longer commits must have been late. See {@code journal/stolen-time.md}.
 */
public final class Starvation {
  /** Commits are late from this wait. */
  private static final long LATE_DELAY_MS = 100;

  /** For how long commits must be late before a swap or a handover, which cost about as much. */
  private static final long SWAP_LATE_MS = 500;

  /** The same before the chain becomes shorter and another node copies the log. */
  private static final long REMOVAL_LATE_MS = 3000;

  /** A wait that shows sooner that the log does not keep up. */
  private static final long REMOVAL_DELAY_MS = 1000;

  private Starvation() {}

  public static boolean hasLateCommits(ReplicaReport head) {
    return estimateCommitDelayMs(head) >= LATE_DELAY_MS;
  }

  /** Returns whether {@code follower} should leave at once. No member may have failed. */
  static boolean removesFollower(ChainView view, List<ReplicaView> members, ReplicaView follower) {
    if (!isStarvedInSteadyEpoch(view, follower)
        || !view.isMember(follower)
        || view.isHead(follower)) {
      return false;
    }
    ReplicaView head = members.getFirst();
    long delayMs = estimateCommitDelayMs(view, head);
    long lateMs = head.durations().lateCommitMs();
    if (delayMs < LATE_DELAY_MS
        || !view.isQuorum(
            members.stream()
                .filter(member -> member.node().isUsable() && member.hasAllEntries())
                .filter(member -> view.isHead(member) || !member.node().health().starved())
                .toList())) {
      return false;
    }
    if (lateMs >= (delayMs >= REMOVAL_DELAY_MS ? SWAP_LATE_MS : REMOVAL_LATE_MS)) {
      return true;
    }
    return (follower.node().health().starvedAlone() || lateMs >= SWAP_LATE_MS)
        && Admission.listStandbys(view, members, follower).stream()
            .anyMatch(standby -> losesFarLess(standby, follower));
  }

  /** Unlike any other busy head, a starved one would leave its backlog to a faster node. */
  static boolean movesHead(ChainHealth health, ReplicaView head, Placement placement) {
    ChainView view = health.getView();
    if (!isStarvedInSteadyEpoch(view, head) || !view.hasBacklog()) {
      return false;
    }
    // Appends that wait for their admission show in no other figure.
    if (placement.getLoads().getLogLoad(view.getChain().logId()).hasLastingBacklog()) {
      return true;
    }
    NodeView node = head.node();
    // This is the mean of a second.
    long clientDelayMs = node.getDelay().clientMicros() / 1000;
    return node.health().starvedAlone()
        ? node.isSaturated()
            || health.isSlow(head, Suspicion.Slowness.PRESENT)
            || estimateCommitDelayMs(view, head) + clientDelayMs >= LATE_DELAY_MS
        : head.durations().lateCommitMs() >= SWAP_LATE_MS || clientDelayMs >= LATE_DELAY_MS;
  }

  /**
   * Returns the mean delay that a slow member may add because of stolen time. While many hosts
   * steal, its replacement is as likely to be slow a few seconds later.
   */
  static long getToleratedMeanMs(ReplicaView member) {
    return switch (member.node().health().steal()) {
      case USUAL, STARVED_ALONE -> 0;
      case RAISED, STARVED -> LATE_DELAY_MS;
    };
  }

  /** A node's figure falls slowly, so a low one has held for seconds. */
  static boolean losesFarLess(ReplicaView target, ReplicaView starved) {
    return 2 * target.node().getUtilization().stealPercent()
        <= starved.node().getUtilization().stealPercent();
  }

  /** A new epoch has the backlog of its own change. */
  private static boolean isStarvedInSteadyEpoch(ChainView view, ReplicaView replica) {
    return replica.node().health().starved()
        && view.log().isActive()
        && view.epochAgeMs() >= Timeouts.LIVE_MS
        && !view.inBackoff();
  }

  private static long estimateCommitDelayMs(ChainView view, ReplicaView head) {
    ReplicaReport report = head.findReport(view.getEpoch());
    return report == null ? 0 : estimateCommitDelayMs(report);
  }

  /** Returns for how long the head's uncommitted entries keep the chain busy at its rate. */
  private static long estimateCommitDelayMs(ReplicaReport head) {
    return head.appendsPerSecond() < LogLoad.MIN_SIGNIFICANT_WORK
        ? 0
        : 1000 * (head.endPosition().offset() - head.commitOffset()) / head.appendsPerSecond();
  }
}
