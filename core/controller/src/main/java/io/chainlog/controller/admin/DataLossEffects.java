package io.chainlog.controller.admin;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.ReplicaView;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Tells an operator what a log loses if it resumes from one replica. */
final class DataLossEffects {
  private DataLossEffects() {}

  /** Returns the summary, and then one sentence for each node that has or may have more. */
  static List<String> listEffects(ChainView view, String survivorId, LogPosition position) {
    long resumeOffset = position.offset();
    // The recorded offset is up to a second old, so a replica may know a higher one.
    long commitOffset = view.recordedCommitOffset();
    var holderEffects = new ArrayList<String>();
    for (ReplicaView holder : view.replicas().values()) {
      ReplicaReport report = holder.report();
      if (report != null && !holder.isDiverged()) {
        commitOffset = Math.max(commitOffset, report.commitOffset());
      }
      if (!holder.node().isLive()) {
        holderEffects.add(
            "Node %s is not up. If its disk holds later entries, they are given up too."
                .formatted(holder.getId()));
      } else if (report != null && holder.getId().equals(survivorId)) {
        if (!report.missingRanges().isEmpty()) {
          holderEffects.add(
              "Node %s lacks offsets %s, which must still be copied from another replica."
                  .formatted(survivorId, formatRanges(report.missingRanges())));
        }
      } else if (report != null && position.isBefore(report.durablePosition())) {
        holderEffects.add(describeDiscardedReplica(holder.getId(), report));
      }
    }
    var effects = new ArrayList<String>();
    effects.add(
        "Log %s resumes from %s at offset %d. %s Offsets from %d on are assigned again."
            .formatted(
                view.log().formatName(),
                survivorId,
                resumeOffset,
                describeLoss(resumeOffset, commitOffset),
                resumeOffset));
    if (resumeOffset == 0) {
      effects.add("The log becomes empty.");
    }
    effects.addAll(holderEffects);
    return effects;
  }

  private static String describeLoss(long resumeOffset, long commitOffset) {
    if (commitOffset <= resumeOffset) {
      return "Entries that were acknowledged after the last recorded commit offset may be lost.";
    }
    return "At least %d committed entries are lost: offsets %d to %d, and any later ones."
        .formatted(commitOffset - resumeOffset, resumeOffset, commitOffset - 1);
  }

  private static String describeDiscardedReplica(String nodeId, ReplicaReport report) {
    List<OffsetRange> missingRanges = report.missingRanges();
    return "Node %s holds offsets %d to %d%s. That replica is given up, and stays on its disk until `chainlog log delete-replica`."
        .formatted(
            nodeId,
            report.startOffset(),
            report.durablePosition().offset() - 1,
            missingRanges.isEmpty() ? "" : " except " + formatRanges(missingRanges));
  }

  private static String formatRanges(List<OffsetRange> ranges) {
    return ranges.stream()
        .map(range -> range.fromOffset() + " to " + (range.toOffset() - 1))
        .collect(Collectors.joining(", "));
  }
}
