package io.chainlog.controller.admin;

import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.retention.ArchiveRules;
import io.chainlog.controller.state.DataLoss;
import java.util.List;

/**
 * What a head or reference lacks and no live holder can supply.
 *
 * @param ranges committed offsets without an intact copy, untrimmed or else without request ids
 * @param idRanges offsets of trimmed or earlier lost entries whose request ids no live holder has
 */
record LostRanges(List<OffsetRange> ranges, List<OffsetRange> idRanges) {
  static final LostRanges NONE = new LostRanges(List.of(), List.of());

  /** Examines the first member, if it is up. */
  static LostRanges findLostRanges(ChainView view) {
    return view.getRegisteredMembers().stream()
        .filter(member -> view.isHead(member) && member.node().isLive())
        .findFirst()
        .map(first -> findLostRanges(view, first))
        .orElse(NONE);
  }

  static LostRanges findLostRanges(ChainView view, ReplicaView reference) {
    ReplicaReport own = reference.report();
    if (own == null || reference.hasAllEntries()) {
      return NONE;
    }
    // Only the nodes can compare the histories of uncommitted or diverged entries.
    boolean hasAskedHolders = own.copy().blocker() == CopyProgress.Blocker.NO_SOURCE;
    List<OffsetRange> ranges = own.missingRanges();
    List<OffsetRange> idRanges = OffsetRanges.createRanges(0, own.startOffset());
    for (DataLoss loss : view.log().dataLosses()) {
      idRanges =
          OffsetRanges.mergeRanges(
              idRanges, OffsetRanges.intersectRanges(loss.ranges(), own.listCommittedRanges()));
    }
    for (ReplicaView holder : view.replicas().values()) {
      ReplicaReport report = holder.report();
      if (report == null || !holder.node().isLive()) {
        continue;
      }
      if (!hasAskedHolders || !own.comparedHolders().contains(holder.getIdentity())) {
        List<OffsetRange> span =
            OffsetRanges.createRanges(report.startOffset(), report.durablePosition().offset());
        ranges =
            OffsetRanges.subtractRanges(
                ranges, OffsetRanges.subtractRanges(span, report.missingRanges()));
      }
      if (!holder.isDiverged()) {
        ranges = OffsetRanges.subtractRanges(ranges, report.listCommittedRanges());
        if (holder.hasDeduplicationState()) {
          idRanges =
              OffsetRanges.subtractRanges(
                  idRanges, OffsetRanges.createRanges(0, report.commitOffset()));
        }
      }
    }
    List<OffsetRange> acceptedRanges = view.getChain().repairs().lostRanges();
    ranges = OffsetRanges.subtractRanges(ranges, acceptedRanges);
    if (!hasAskedHolders) {
      // The replica reports no source only after it has tried the archive too.
      List<OffsetRange> archivedRanges = ArchiveRules.listArchivedRanges(view.topic(), view.log());
      ranges = OffsetRanges.subtractRanges(ranges, archivedRanges);
      idRanges =
          OffsetRanges.subtractRanges(
              idRanges, ArchiveRules.listRangesWithArchivedIds(view.topic(), view.log()));
    }
    // While it can still copy, the missing ranges alone may be why its request ids are incomplete.
    if (ranges.isEmpty() && !own.missingRanges().isEmpty() && !hasAskedHolders) {
      return NONE;
    }
    // A replica can also miss offsets without entries: those of a pending trim, and damaged gaps.
    List<OffsetRange> trimmedRanges =
        OffsetRanges.intersectRanges(
            ranges,
            OffsetRanges.mergeRanges(
                view.listGapRanges(), OffsetRanges.createRanges(0, view.getChain().trimOffset())));
    List<OffsetRange> unreadableRanges =
        hasAskedHolders
            ? OffsetRanges.intersectRanges(idRanges, own.unreadableIdRanges())
            : List.of();
    // Their requests can be appended again, so a repaired object must not return these entries.
    List<OffsetRange> unexpiredRanges =
        view.topic().archive().isEnabled()
            ? OffsetRanges.createRanges(
                view.topic().archive().getEntryStartOffset(view.log().index()), Long.MAX_VALUE)
            : List.of();
    return new LostRanges(
        OffsetRanges.mergeRanges(
            OffsetRanges.subtractRanges(ranges, trimmedRanges),
            OffsetRanges.intersectRanges(unreadableRanges, unexpiredRanges)),
        OffsetRanges.mergeRanges(
            OffsetRanges.subtractRanges(
                OffsetRanges.mergeRanges(idRanges, trimmedRanges), acceptedRanges),
            unreadableRanges));
  }

  boolean isEmpty() {
    return ranges.isEmpty() && idRanges.isEmpty();
  }

  String formatReason() {
    return ranges.isEmpty()
        ? "no node that is up has all request ids of the removed offsets "
            + OffsetRanges.formatRanges(idRanges)
        : "no node that is up has an intact copy of offsets " + OffsetRanges.formatRanges(ranges);
  }
}
