package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.ReplicaReport;
import java.util.List;

/**
 * An operator's decision in {@code epoch} to give up entries.
 *
 * @param resumePosition where the log resumed, or the start of {@code epoch} if it kept its end
 * @param ranges the offsets inside the log that were given up; they are never assigned again
 */
public record DataLoss(
    long epoch,
    LogPosition resumePosition,
    @JsonProperty(defaultValue = "[]") List<OffsetRange> ranges) {
  /** Returns whether a replica holds entries that were given up. */
  public boolean hasDiscarded(ReplicaReport report) {
    LogPosition position = report.durablePosition();
    // A replica without a marker since the decision has no gap for it, so it holds real entries.
    return position.epoch() < epoch
        && (resumePosition.isBefore(position)
            || !OffsetRanges.intersectRanges(ranges, report.listCommittedRanges()).isEmpty());
  }
}
