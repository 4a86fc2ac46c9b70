package io.chainlog.controller.planning;

import io.chainlog.cluster.NodeDelay;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.Suspicion.Slowness;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the wait behind a starved member, which answers in time and so counts as busy. It loses
 * its role once the log's appends have waited long enough, if a better node exists. Neither a
 * backlog nor the log's backoff protects it. See {@code journal/starved-member-wait.md}.
 */
public final class Starvation {
  /** Commits are late from this wait. Twice that pays for a swap or a handover. */
  private static final long LATE_DELAY_MS = 100;

  /** A wait of this length, or late commits for this long, pay for a shorter chain on any hosts. */
  private static final long MAX_DELAY_MS = 400;

  /** Heads do three fifths of a node's work, so their handovers make up for a smaller loss. */
  private static final int MIN_LEAVING_STEAL_PERCENT = 60;

  private final ChainView view;
  private final List<ReplicaView> members;
  private final long waitMs;
  private final long lateMs;

  /** No member of {@code view} may have failed. */
  Starvation(ChainView view) {
    this.view = view;
    members = view.getRegisteredMembers();
    ReplicaReport report =
        members.isEmpty() || view.log().isFenced() || hasDiskBacklog()
            ? null
            : members.getFirst().findReport(view.getEpoch());
    // What an append has waited in earlier epochs says nothing about the present members.
    waitMs = report == null ? 0 : Math.min(estimateWaitMs(report), view.epochAgeMs());
    lateMs = report == null ? 0 : members.getFirst().durations().lateCommitMs();
  }

  public static boolean hasLateCommits(ReplicaReport head) {
    return estimateWaitMs(head) >= LATE_DELAY_MS;
  }

  /** Returns the member to which a starved head should hand over, or null. */
  @Nullable ReplicaView findSuccessor(ChainHealth health, Placement placement) {
    ReplicaView head = members.getFirst();
    // A follower that does not poll would not learn the epoch. A starved head polls late.
    if (!(isDue(head) || hasBacklogOutsideHead(placement))
        || !members.stream().skip(1).allMatch(member -> member.node().isLive())) {
      return null;
    }
    return health.getRetainedMembers().stream()
        .filter(ReplicaView::hasDeduplicationState)
        .filter(member -> isBetter(member, head) && ChainPlanner.canBecomeHead(view, member))
        .filter(
            member -> member.node().acceptsHeadRole() && placement.hasHeadCapacity(member.getId()))
        .min(ChainPlanner.createHeadRanking(health, placement.getLoads()))
        .orElse(null);
  }

  /** Returns whether a starved member stays only because the chain cannot commit without it. */
  boolean needsSpare() {
    return isOverdue()
        && !view.isQuorum(members.stream().filter(member -> !isWorthRemoving(member)).toList());
  }

  /** Returns the member that should leave the chain at once, or null. */
  @Nullable ReplicaView findLeavingMember() {
    if (waitMs < LATE_DELAY_MS) {
      return null;
    }
    return members.stream()
        .filter(member -> isWorthRemoving(member) && canLeave(member))
        .max(Comparator.comparing(view::isHead).thenComparingInt(Starvation::getStealPercent))
        .orElse(null);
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

  /** The head does not measure the wait of appends in its sockets and in the gateways. */
  private boolean hasBacklogOutsideHead(Placement placement) {
    ReplicaView head = members.getFirst();
    if (!view.hasBacklog() || view.epochAgeMs() < MAX_DELAY_MS || hasDiskBacklog()) {
      return false;
    }
    return head.node().health().starvedAlone()
        ? isBottleneck(head.node()) || ChainHealth.isSlow(view, head, Slowness.PRESENT)
        : isBottleneck(head.node())
            && placement.getLoads().getLogLoad(view.getChain().logId()).hasLastingBacklog();
  }

  /** That explains the wait, whichever member is starved. */
  private boolean hasDiskBacklog() {
    return members.stream().anyMatch(member -> member.node().getDiskBacklogMs() >= LATE_DELAY_MS);
  }

  /** If few hosts steal, a target is likely to stay better, so the first late report suffices. */
  private boolean isDue(ReplicaView member) {
    long toleratedMs = (member.node().health().starvedAlone() ? 1 : 2) * LATE_DELAY_MS;
    // A new head has the backlog of the former one, which still reports its load as head.
    return isBottleneck(member.node())
        && (isOverdue() || (waitMs >= toleratedMs && view.headAgeMs() >= Timeouts.LIVE_MS));
  }

  /**
   * Most starved nodes have enough headroom, and then a wait has another cause. The median node
   * does not matter, because half of the nodes may be starved while the others are better.
   */
  private static boolean isBottleneck(NodeView node) {
    NodeDelay delay = node.getDelay();
    return node.hasHighSteal()
        && (node.isSaturated()
            || (delay.clientMicros() + (long) delay.roundTripMicros()) / 1000 >= LATE_DELAY_MS / 2);
  }

  /** The appends that wait for an activation have also waited for the previous epoch. */
  private boolean isOverdue() {
    return Math.max(waitMs, lateMs) >= (view.log().isActive() ? MAX_DELAY_MS : MAX_DELAY_MS / 2);
  }

  /** An overload fills the head's queues, but its credit keeps the uncommitted entries few. */
  private boolean isWorthRemoving(ReplicaView member) {
    ReplicaReport head = members.getFirst().findReport(view.getEpoch());
    return isDue(member)
        && (getStealPercent(member) >= MIN_LEAVING_STEAL_PERCENT
            || (head != null && estimateCommitDelayMs(head) >= Timeouts.MAX_TOLERATED_DELAY_MS));
  }

  private boolean canLeave(ReplicaView starved) {
    List<ReplicaView> others =
        members.stream()
            .filter(member -> !member.isSameNode(starved))
            .filter(member -> member.node().isUsable() && !member.node().isDiskFull())
            .toList();
    List<ReplicaView> standbys =
        Admission.listStandbys(view, members, starved).stream()
            .filter(standby -> isBetter(standby, starved))
            .toList();
    var nextMembers = new ArrayList<>(standbys);
    nextMembers.addAll(others);
    if (!view.isQuorum(nextMembers) || others.stream().noneMatch(ReplicaView::hasAllEntries)) {
      return false;
    }
    if (view.isHead(starved)) {
      // After a handover, the new epoch would wait for the rest of its queue.
      return waitMs >= MAX_DELAY_MS
          && others.stream()
              .anyMatch(
                  other -> isBetter(other, starved) && ChainPlanner.canBecomeHead(view, other));
    }
    // If all members are starved, only a vacancy brings a better node.
    return !standbys.isEmpty()
        || (waitMs >= MAX_DELAY_MS && starved.node().health().starved())
        || ((isOverdue() || starved.node().health().starvedAlone())
            && others.stream().anyMatch(other -> isBetter(other, starved)));
  }

  /** A node's figure falls slowly, so a low one has held for seconds. */
  private boolean isBetter(ReplicaView target, ReplicaView starved) {
    return !target.node().isSaturated()
        && (waitMs >= MAX_DELAY_MS ? 1.5 : 2) * getStealPercent(target) <= getStealPercent(starved);
  }

  private static int getStealPercent(ReplicaView replica) {
    return replica.node().getUtilization().stealPercent();
  }

  /** Below cluster version 5, only the uncommitted entries of a head show its wait. */
  private static long estimateWaitMs(ReplicaReport head) {
    return head.activity().waitMs() > 0 ? head.activity().waitMs() : estimateCommitDelayMs(head);
  }

  /** Returns for how long the head's uncommitted entries keep the chain busy at its rate. */
  private static long estimateCommitDelayMs(ReplicaReport head) {
    return head.appendsPerSecond() < LogLoad.MIN_SIGNIFICANT_WORK
        ? 0
        : 1000 * (head.endPosition().offset() - head.commitOffset()) / head.appendsPerSecond();
  }
}
