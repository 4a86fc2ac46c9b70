package io.chainlog.controller.admin;

import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.protocol.TopicNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Tells an operator what a log loses if it resumes from one replica, or gives up ranges. */
final class DataLossEffects {
  private DataLossEffects() {}

  /** Returns the summary, and then one sentence for each node that has or may have more. */
  static List<String> listEffects(
      ChainView view,
      String survivorId,
      LogPosition position,
      long resumeOffset,
      long gapEndOffset) {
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
      } else if (report != null && position.isBefore(report.durablePosition())) {
        holderEffects.add(describeDiscardedReplica(holder.getId(), report));
      }
    }
    var effects = new ArrayList<String>();
    effects.add(
        "Log %s resumes from %s at offset %d. %s %s"
            .formatted(
                view.log().formatName(),
                survivorId,
                resumeOffset,
                describeLoss(view, resumeOffset, commitOffset),
                gapEndOffset > 0
                    ? describeGap(view.topic(), view.log().index(), gapEndOffset)
                    : "Offsets from %d on are assigned again, unless you first run chainlog cluster finalize-upgrade."
                        .formatted(resumeOffset)));

    if (resumeOffset == 0) {
      effects.add("The log becomes empty.");
    }
    effects.addAll(holderEffects);
    return effects;
  }

  /** Below cluster version 4, a log has no gaps, so it keeps the survivor's unconfirmed entries. */
  static List<String> listSuffixEffects(ChainView view, ReplicaView survivor) {
    ReplicaReport report = survivor.report();
    if (report == null
        || report.commitOffset() >= report.durablePosition().offset()
        || report.durablePosition().epoch() >= view.log().epochs().getLast().epoch()) {
      return List.of();
    }
    return List.of(
        "Node %s has missed the epochs after %d, and does not know whether its offsets %d to %d have committed. If other entries were acknowledged at these offsets, those are lost too."
            .formatted(
                survivor.getId(),
                report.durablePosition().epoch(),
                report.commitOffset(),
                report.durablePosition().offset() - 1));
  }

  /** Returns the effects of giving up {@code lost} on {@code reference}. */
  static List<String> listRangeEffects(ChainView view, ReplicaView reference, LostRanges lost) {
    var effects = new ArrayList<String>();
    if (lost.isEmpty()) {
      return effects;
    }
    String name = view.log().formatName();
    if (lost.ranges().isEmpty()) {
      effects.add(
          "Log %s gives up 0 entries, and the request ids of trimmed entries that node %s lacks."
              .formatted(name, reference.getId()));
    } else {
      effects.add(
          "Log %s gives up %d entries that have no intact copy: offsets %s. These offsets are never assigned again, and a read of one fails with OFFSET_LOST."
              .formatted(
                  name,
                  OffsetRanges.countEntries(lost.ranges()),
                  OffsetRanges.formatRanges(lost.ranges())));
    }
    effects.add(
        reference.canBeHead()
            ? "A retry of such an entry is refused with REQUEST_EXPIRED. If the exact ids were lost too, it gets REQUEST_UNDECIDABLE, as does an unused id below its client's highest."
            : "The request ids of these entries are unknown, so a retry of one can be appended again.");
    view.replicas().values().stream()
        .filter(holder -> !holder.node().isLive())
        .map(
            holder ->
                "Node %s is not up. Its disk may hold what is given up.".formatted(holder.getId()))
        .forEach(effects::add);
    view.replicas().values().stream()
        .filter(ReplicaView::hasSuspectFiles)
        .map(
            holder ->
                "Node %s has unreadable or damaged files that may hold what is given up. It recovers their intact entries within 5 minutes after its read errors end."
                    .formatted(holder.getId()))
        .forEach(effects::add);
    return effects;
  }

  /** The first of several logs lists the checkpoints, and holds no value. */
  static boolean holdsCheckpoints(TopicDescriptor topic, int logIndex) {
    return topic.name().equals(TopicNames.CHECKPOINTS)
        && (logIndex > 0 || topic.logIds().size() == 1);
  }

  static String formatCheckpointAdvice(int logIndex, long gapEndOffset) {
    return "set the checkpoints of all readers, then run: chainlog log trim --topic %s --log %d --before %d"
        .formatted(TopicNames.CHECKPOINTS, logIndex, gapEndOffset);
  }

  static String describeGap(TopicDescriptor topic, int logIndex, long gapEndOffset) {
    if (holdsCheckpoints(topic, logIndex)) {
      return "Every checkpoint in this log becomes LOST, and new readers cannot start; "
          + formatCheckpointAdvice(logIndex, gapEndOffset);
    }
    return "New entries follow a gap, from offset %d on. Kafka consumers pass it; other readers get OFFSET_LOST and continue there."
        .formatted(gapEndOffset);
  }

  private static String describeLoss(ChainView view, long resumeOffset, long commitOffset) {
    long entryCount = view.countEntries(resumeOffset, commitOffset);
    if (entryCount == 0) {
      return "Entries that were acknowledged after the last recorded commit offset may be lost.";
    }
    return "At least %d committed entries are lost: offsets %d to %d, and any later ones."
        .formatted(entryCount, resumeOffset, commitOffset - 1);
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
