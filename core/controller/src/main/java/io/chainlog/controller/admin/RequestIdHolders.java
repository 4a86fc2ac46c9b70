package io.chainlog.controller.admin;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.RepairOrders;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.planning.Timeouts;
import io.chainlog.controller.state.LogRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps an accepted loss from giving up request ids that a running holder has. A reference cannot
 * tell an unreachable holder from a stopped one, so it waits only about a second for those that the
 * controllers do not name.
 */
public final class RequestIdHolders {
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

  /** Returns the log of {@code view} with the holders for whose ids its first member must wait. */
  public static LogRecord recordAwaitedHolders(ChainView view, int clusterVersion) {
    RepairOrders repairs = view.getChain().repairs();
    if (repairs.lostRanges().isEmpty() || clusterVersion < ClusterVersion.RELEASE_1_3) {
      return view.log();
    }
    boolean hasIds =
        view.replicas().values().stream()
            .anyMatch(holder -> view.isHead(holder) && holder.canBeHead());
    List<String> nodeIds =
        view.replicas().values().stream()
            .filter(holder -> !hasIds && !view.isHead(holder) && mayHaveLostIds(holder, repairs))
            .map(ReplicaView::getId)
            .toList();
    return view.log().editLog().setAwaitedIdHolders(nodeIds).buildLog();
  }

  /**
   * A holder that cannot lead counts too, because it may lack only the ids of later entries. A new
   * leader has no reports yet, so an awaited holder stays so until it is unreachable.
   */
  private static boolean mayHaveLostIds(ReplicaView holder, RepairOrders repairs) {
    ReplicaReport report = holder.report();
    if (holder.node().isLost() || holder.node().timeSinceLastPollMs() >= Timeouts.UNREACHABLE_MS) {
      return false;
    }
    return report == null
        ? holder.node().poll() == null && repairs.awaitedIdHolders().contains(holder.getId())
        : !holder.isDiverged()
            && report.commitOffset() > repairs.lostRanges().getFirst().fromOffset();
  }

  /** Returns what ends a wait for the awaited holders, or an empty string if there are none. */
  static String formatWaitAdvice(ChainView view) {
    List<String> nodeIds = view.getChain().repairs().awaitedIdHolders();
    return nodeIds.isEmpty()
        ? ""
        : "if this lasts, check the links to %s, or stop those nodes to give up their request ids"
            .formatted(String.join(", ", nodeIds));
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
