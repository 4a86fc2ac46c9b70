package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.ReplicaReport;
import java.util.List;

/**
 * An operator's decision in {@code epoch} to give up entries.
 *
 * @param resumePosition where the log resumed, or the start of {@code epoch} if it kept its end
 * @param ranges the offsets inside the log that were given up; they are never assigned again
 * @param witnessIncarnations the processes whose reports an adoption used. What they sync after a
 *     report never committed.
 */
public record DataLoss(
    long epoch,
    LogPosition resumePosition,
    @JsonProperty(defaultValue = "[]") List<OffsetRange> ranges,
    @JsonProperty(defaultValue = "[]") List<Long> witnessIncarnations) {
  /** Returns whether a replica outside the chain holds entries that were given up. */
  public boolean hasDiscarded(NodeIdentity holder, ReplicaReport report) {
    return hasDiscarded(holder, report, /* isListed= */ false);
  }

  /**
   * Returns whether a replica holds entries that were given up. A member or learner may have
   * recovered {@code ranges} before any gap was written, and the log can depend on it.
   */
  public boolean hasDiscarded(NodeIdentity holder, ReplicaReport report, boolean isListed) {
    LogPosition position = report.durablePosition();
    // A replica without a marker since the decision has no gap for it, so it holds real entries.
    // Its commit offset may lag, so the entries after that count too.
    return position.epoch() < epoch
        && !witnessIncarnations.contains(holder.incarnation())
        && (resumePosition.isBefore(position)
            || (!isListed
                && !OffsetRanges.intersectRanges(
                        ranges, report.listHeldRanges(report.durablePosition().offset()))
                    .isEmpty()));
  }
}
