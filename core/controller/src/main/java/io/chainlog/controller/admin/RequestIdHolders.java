package io.chainlog.controller.admin;

import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.ReplicaView;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an accepted loss from giving up request ids that a running holder has. A reference waits
 * only about a second for a holder, and cannot tell an unreachable one from a stopped one.
 */
final class RequestIdHolders {
  private RequestIdHolders() {}

  /** Returns a live holder from which {@code reference} has yet to import ids of {@code lost}. */
  static @Nullable ReplicaView findHolder(ChainView view, ReplicaView reference, LostRanges lost) {
    ReplicaReport own = reference.report();
    if (own == null || reference.canBeHead() || lost.isEmpty()) {
      return null;
    }
    List<OffsetRange> ranges = OffsetRanges.mergeRanges(lost.ranges(), lost.idRanges());
    for (ReplicaView holder : view.replicas().values()) {
      ReplicaReport report = holder.report();
      if (report == null || !holder.node().isLive() || holder.isDiverged() || !holder.canBeHead()) {
        continue;
      }
      // A rebuilt reference imports no ids before its lost ranges are given up.
      boolean hasAllIds = !own.rebuilt() && report.commitOffset() >= ranges.getLast().toOffset();
      // No report shows the import of only some ids, so an answer of the holder stands for it.
      boolean isUnreached =
          report.commitOffset() > ranges.getFirst().fromOffset()
              && !own.missingRanges().isEmpty()
              && !own.comparedHolders().contains(holder.getIdentity());
      if (hasAllIds || isUnreached) {
        return holder;
      }
    }
    return null;
  }

  static void checkIdsAreImported(ChainView view, ReplicaView reference, LostRanges lost) {
    ReplicaView holder = findHolder(view, reference, lost);
    if (holder != null) {
      throw AdminException.rejectState(
          "node %s has request ids of log %s that node %s has not copied yet; check the link between them and repeat the preview, or stop node %s to give those ids up"
              .formatted(
                  holder.getId(), view.log().formatName(), reference.getId(), holder.getId()));
    }
  }
}
