package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.Collection;
import java.util.List;

/**
 * An operator's decision in {@code epoch} to give up entries.
 *
 * @param resumePosition where the log resumed, or the start of {@code epoch} if it kept its end. If
 *     only request ids were given up, it has {@code epoch} and their first offset.
 * @param ranges the offsets inside the log that were given up; they are never assigned again
 * @param witnessIncarnations the processes whose reports an adoption used. What they sync after a
 *     report never committed.
 * @param gapEndOffset the end of the offsets whose request ids were given up too, or 0. A head
 *     whose log is shorter appends a gap up to it.
 * @param resumesAtArchiveEnd the archive has every committed entry below the offset of {@code
 *     resumePosition}, possibly in epochs above its own
 */
public record DataLoss(
    long epoch,
    LogPosition resumePosition,
    @JsonProperty(defaultValue = "[]") List<OffsetRange> ranges,
    @JsonProperty(defaultValue = "[]") List<Long> witnessIncarnations,
    @SinceVersion(ClusterVersion.RELEASE_1_2) long gapEndOffset,
    @SinceVersion(ClusterVersion.RELEASE_1_2) boolean resumesAtArchiveEnd) {
  public DataLoss(
      long epoch,
      LogPosition resumePosition,
      List<OffsetRange> ranges,
      List<Long> witnessIncarnations,
      long gapEndOffset) {
    this(epoch, resumePosition, ranges, witnessIncarnations, gapEndOffset, false);
  }

  /**
   * Returns the record that extends this lost end down to {@code fromOffset}. The replicas keep
   * their entries there, so none of them diverges.
   */
  public DataLoss createHiddenSuffix(long fromOffset) {
    return new DataLoss(
        epoch, new LogPosition(epoch, fromOffset), List.of(), List.of(), gapEndOffset);
  }

  /** Returns whether it is the result of {@link #createHiddenSuffix} for one of {@code losses}. */
  public boolean hidesSuffix(Collection<DataLoss> losses) {
    return losses.stream().anyMatch(this::isHiddenSuffixOf);
  }

  public boolean isHiddenSuffixOf(DataLoss lostEnd) {
    return gapEndOffset > 0
        && lostEnd.ranges.isEmpty()
        && lostEnd.resumePosition.epoch() != lostEnd.epoch
        && equals(lostEnd.createHiddenSuffix(resumePosition.offset()));
  }

  /** Returns whether it is from {@link LogEditor#disownLaterEpochs}, and gives up no offset. */
  public boolean disownsOnlyEpochs() {
    return resumePosition.offset() == Long.MAX_VALUE && resumePosition.epoch() < epoch;
  }

  DataLoss withArchiveEnd() {
    return new DataLoss(epoch, resumePosition, ranges, witnessIncarnations, gapEndOffset, true);
  }

  /** Returns whether a replica outside the chain holds entries that were given up. */
  public boolean hasDiscarded(NodeIdentity holder, ReplicaReport report) {
    return hasDiscarded(holder, report, /* isNeeded= */ false);
  }

  /**
   * Returns whether a replica holds entries that were given up. One that {@code isNeeded} may be
   * the only one with the end of the log, so {@code ranges} do not exclude it. It refuses reads of
   * them.
   */
  public boolean hasDiscarded(NodeIdentity holder, ReplicaReport report, boolean isNeeded) {
    LogPosition position = report.durablePosition();
    // A learner passes through the archive's epochs before it syncs the marker of the loss.
    if (resumesAtArchiveEnd && position.offset() <= resumePosition.offset()) {
      return false;
    }
    // A replica without a marker since the decision has no gap for it, so it holds real entries.
    // Its commit offset may lag, so the entries after that count too.
    return position.epoch() < epoch
        && !witnessIncarnations.contains(holder.incarnation())
        && (resumePosition.isBefore(position)
            || (!isNeeded
                && !OffsetRanges.intersectRanges(
                        ranges, report.listHeldRanges(report.durablePosition().offset()))
                    .isEmpty()));
  }
}
