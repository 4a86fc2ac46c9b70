package io.chainlog.controller.admin;

import io.chainlog.cluster.DeletionOrder;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.archive.ArchiveReference;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.CoverageRule;
import io.chainlog.controller.planning.RecoveryPlanner;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.state.ArchiveProgress;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.DataLoss;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Admin requests about one log. */
final class LogOperations {
  private LogOperations() {}

  static AdminOutcome trimLog(AdminRequest.TrimLog request, ChainView view, long trimLimit) {
    AdminException.checkRange("offset", request.offset(), 0, Long.MAX_VALUE);
    String name = view.log().formatName();
    // The commit offset is up to one poll old, so a caller that has just appended may retry.
    if (request.offset() > view.getCommitOffset()) {
      throw AdminException.rejectArgument(
          "offset %d is past the commit offset %d of log %s"
              .formatted(request.offset(), view.getCommitOffset(), name));
    }
    long trimOffset = view.getChain().trimOffset();
    boolean isServed = ArchiveReference.isServed(view.topic());
    // The limit keeps the last archived entry.
    long archivedOffset =
        isServed
                && ArchiveProgress.findProgress(view.topic(), view.log()).archivedOffset()
                    == trimLimit + 1
            ? trimLimit + 1
            : trimLimit;
    if (request.offset() > Math.max(trimOffset, archivedOffset)) {
      throw AdminException.rejectState(
          "log %s is verified in its archive only below offset %d, not %d; see chainlog archive status"
              .formatted(name, archivedOffset, request.offset()));
    }
    long offset = Math.min(request.offset(), Math.max(trimOffset, trimLimit));
    long entryCount = view.countEntries(trimOffset, offset);
    return AdminOutcome.createResult(
        request.preview(),
        new Change.PutLog(view.log().editLog().raiseTrimOffset(offset).buildLog(), null),
        isServed
            ? "The nodes of log %s free up to %d entries below offset %d, and serve them from the archive."
                .formatted(name, entryCount, offset)
            : "Log %s loses up to %d entries below offset %d.".formatted(name, entryCount, offset));
  }

  static AdminOutcome deleteReplica(AdminRequest.DeleteReplica request, ChainView view) {
    String name = view.log().formatName();
    ReplicaView replica = view.replicas().get(request.node());
    if (replica == null || replica.report() == null || !replica.isDiverged()) {
      throw AdminException.rejectState(
          "node '%s' reports no diverged replica of log %s".formatted(request.node(), name));
    }
    String refusal = findDeletionRefusal(view, replica);
    if (refusal != null) {
      throw AdminException.rejectState(refusal);
    }

    var order =
        new DeletionOrder(
            replica.getIdentity(),
            DeletionOrder.Kind.DIVERGED_REPLICA,
            replica.report().durablePosition().offset());
    return AdminOutcome.createResult(
        request.preview(),
        new Change.PutLog(view.log().editLog().orderDeletion(order).buildLog(), null),
        "Node %s deletes its replica of log %s (%d bytes), with entries that no other replica has."
            .formatted(request.node(), name, replica.getStoredBytes()));
  }

  /** Returns the nodes whose diverged replica {@link #deleteReplica} would delete. */
  static List<String> listDeletableNodeIds(ChainView view) {
    return view.replicas().values().stream()
        .filter(replica -> replica.isDiverged() && findDeletionRefusal(view, replica) == null)
        .map(ReplicaView::getId)
        .toList();
  }

  /** Returns why the log still needs {@code diverged}, or null. */
  private static @Nullable String findDeletionRefusal(ChainView view, ReplicaView diverged) {
    String name = view.log().formatName();
    // An emptied member of an epoch would still count as a witness of that epoch.
    if (view.log().dependsOnStorage(diverged.getIdentity())) {
      return "log %s has had no active epoch without node %s; add a node that can replace it"
          .formatted(name, diverged.getId());
    }

    List<OffsetRange> neededRanges = findNeededRanges(view, diverged);
    return neededRanges.isEmpty()
        ? null
        : "node %s may have the only copy of offsets %s of log %s; wait until a running member has them, or accept their loss first"
            .formatted(diverged.getId(), OffsetRanges.formatRanges(neededRanges), name);
  }

  /**
   * Returns the committed offsets that {@code diverged} holds and every other running replica
   * lacks. A member can copy them from it, as far as their histories agree.
   */
  private static List<OffsetRange> findNeededRanges(ChainView view, ReplicaView diverged) {
    ReplicaReport own = diverged.report();
    if (own == null || hasLostAllReplicas(view)) {
      return List.of();
    }
    List<OffsetRange> ranges =
        OffsetRanges.subtractRanges(
            OffsetRanges.createRanges(
                Math.max(own.startOffset(), view.getChain().trimOffset()),
                Math.min(own.durablePosition().offset(), view.getCommitOffset())),
            own.missingRanges());
    for (DataLoss loss : view.log().dataLosses()) {
      ranges = OffsetRanges.subtractRanges(ranges, loss.ranges());
    }
    for (ReplicaView holder : view.replicas().values()) {
      ReplicaReport report = holder.report();
      if (report != null && holder.node().isLive() && !holder.isDiverged()) {
        // A later chain may have replaced the uncommitted suffix of an earlier epoch.
        ranges =
            OffsetRanges.subtractRanges(
                ranges,
                report.durablePosition().epoch() >= view.log().activeEpoch()
                    ? report.listHeldRanges(report.durablePosition().offset())
                    : report.listCommittedRanges());
      }
    }
    return ranges;
  }

  /** Such a log resumes only on an empty node, so the deletion can precede the accepted loss. */
  private static boolean hasLostAllReplicas(ChainView view) {
    var recovery = new RecoveryPlanner(view);
    return view.log().isFenced()
        && recovery.findLongestReplica() == null
        && recovery.evaluateAllReports() instanceof CoverageRule.Uncovered uncovered
        && uncovered.missingNodes().isEmpty();
  }
}
