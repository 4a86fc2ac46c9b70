package io.chainlog.controller.planning;

import io.chainlog.cluster.DeletionOrder;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.state.CopyTarget;
import io.chainlog.controller.state.LogEditor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Derives a log's deletion orders from its present state, so that an order ends with its reason. An
 * order can still arrive late. Its target therefore asks the members again before it deletes.
 */
final class DeletionPlanner {
  /** A move suspends the standby, which the first sweeps after the move can take back. */
  private static final long STANDBY_CHOICE_MS = 3000;

  private DeletionPlanner() {}

  static void planDeletions(ChainView view, LogEditor editor) {
    for (ReplicaView holder : view.replicas().values()) {
      DeletionOrder order = planDeletion(view, holder);
      if (order == null) {
        editor.withdrawDeletion(holder.getId());
      } else {
        editor.orderDeletion(order);
      }
    }
  }

  /** Returns whether the node is a learner, or the coverage rule may need its position. */
  static boolean isNeeded(ChainView view, ReplicaView holder) {
    return view.isMember(holder)
        || Stream.concat(
                view.getChain().learners().stream(),
                view.log().epochs().stream().flatMap(epoch -> epoch.members().stream()))
            .anyMatch(identity -> identity.nodeId().equals(holder.getId()));
  }

  private static long getDelayMs(ChainView view, ReplicaView holder) {
    if (holder.node().node().draining()) {
      return Timeouts.BALANCE_MS;
    }
    if (holder.node().isInMaintenance() && holder.canReturn()) {
      return Long.MAX_VALUE;
    }
    return holder.canReturn()
            && view.isShortCopy(holder)
            && HolderWait.lowersDomainCost(view, holder)
        ? Timeouts.RETURNED_HOLDER_DELETION_MS
        : Timeouts.DELETION_MS;
  }

  private static @Nullable DeletionOrder planDeletion(ChainView view, ReplicaView holder) {
    ReplicaReport report = holder.report();
    DeletionOrder present = view.getChain().repairs().findDeletion(holder.getIdentity());
    if (present != null && present.kind() == DeletionOrder.Kind.DIVERGED_REPLICA) {
      return holder.isDiverged() || !holder.node().isLive() ? present : null;
    }
    // A diverged replica may hold the only copy of entries, so only an operator deletes it.
    if (report == null
        || !holder.node().isLive()
        || holder.isDiverged()
        || isNeeded(view, holder)) {
      return null;
    }
    NodeView node = holder.node();
    if (Math.min(holder.durations().listingMs(), node.uptimeMs()) >= getDelayMs(view, holder)
        && view.log().move() == null
        && view.epochAgeMs() >= STANDBY_CHOICE_MS
        && view.isFullyReplicated()) {
      long endOffset = Math.max(report.durablePosition().offset(), report.commitOffset());
      return new DeletionOrder(holder.getIdentity(), DeletionOrder.Kind.SURPLUS_REPLICA, endOffset);
    }
    CopyTarget target = view.log().findCopyTarget(holder.getIdentity());
    boolean isAbandoned =
        node.isDiskFull()
            || Math.min(holder.durations().listingMs(), node.uptimeMs())
                >= Timeouts.MAX_HOLDER_WAIT_MS;
    return target != null
            && isAbandoned
            && view.log().isActive()
            && view.countLiveCopies() > 0
            && report.listCommittedRanges().stream()
                .anyMatch(range -> range.fromOffset() < target.firstMemberOffset())
        ? new DeletionOrder(
            holder.getIdentity(), DeletionOrder.Kind.PARTIAL_COPY, target.firstMemberOffset())
        : null;
  }
}
