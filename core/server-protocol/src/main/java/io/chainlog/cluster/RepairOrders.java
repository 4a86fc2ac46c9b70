package io.chainlog.cluster;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The orders to a log's holders that concern stored entries and not the chain's order.
 *
 * @param lostRanges committed offsets that an operator gave up, until every member has gaps for
 *     them
 * @param outOfSpace whether a member has used all the space that its node can spare, so that the
 *     head refuses appends
 * @param acceptedLosses all offsets whose entries were given up. A replica can regain them from its
 *     own disk or from a returning holder, and must not serve them.
 * @param archiveHistoryId the last history that an archiver has verified, or 0
 * @param archivePosition the marker to which the reference of a fenced epoch extends its log from
 *     the archive
 * @param archiveSearch present from a lost end until a later epoch has become active
 * @param needsLearners whether the log cannot commit without a learner, so that none may pause for
 *     the backlog of its disk. It is set only while one has a backlog.
 * @param awaitedIdHolders the running nodes that may have request ids of {@code lostRanges}. The
 *     first member gives up no id until each has answered, because it cannot tell them from stopped
 *     ones.
 * @param timeLimits one for each {@code log resume} that replaced a whole chain after a power loss
 */
public record RepairOrders(
    @JsonProperty(defaultValue = "[]") List<DeletionOrder> deletions,
    @JsonProperty(defaultValue = "[]") List<OffsetRange> lostRanges,
    @JsonProperty(defaultValue = "[]") List<CopyRestriction> copyRestrictions,
    @JsonProperty(defaultValue = "false") boolean outOfSpace,
    @JsonProperty(defaultValue = "[]") List<OffsetRange> acceptedLosses,
    @SinceVersion(ClusterVersion.RELEASE_1_2) long archiveHistoryId,
    @SinceVersion(ClusterVersion.RELEASE_1_2) @Nullable LogPosition archivePosition,
    @SinceVersion(ClusterVersion.RELEASE_1_2) @Nullable ArchiveSearch archiveSearch,
    @SinceVersion(ClusterVersion.RELEASE_1_3) boolean needsLearners,
    @SinceVersion(ClusterVersion.RELEASE_1_3) List<String> awaitedIdHolders,
    @SinceVersion(ClusterVersion.RELEASE_1_3) List<TimeLimit> timeLimits) {
  public static final RepairOrders NONE =
      new RepairOrders(
          List.of(), List.of(), List.of(), false, List.of(), 0, null, null, false, List.of(),
          List.of());

  /** The node copies no entry below {@code fromOffset}. */
  public record CopyRestriction(String nodeId, long fromOffset) {}

  /** Unless disks were restored, no batch up to {@code epoch} is later than {@code timestampMs}. */
  @SinceVersion(ClusterVersion.RELEASE_1_3)
  public record TimeLimit(long epoch, long timestampMs) {}

  /** Returns whether a replica's last batch disproves an operator's {@code log resume}. */
  public boolean exceedsTimeLimit(long lastEpoch, long lastTimestampMs) {
    return timeLimits.stream()
        .anyMatch(limit -> lastEpoch <= limit.epoch() && lastTimestampMs > limit.timestampMs());
  }

  public @Nullable DeletionOrder findDeletion(NodeIdentity target) {
    for (DeletionOrder order : deletions) {
      if (order.target().equals(target)) {
        return order;
      }
    }
    return null;
  }

  /** Returns the lowest offset that the node may copy. */
  public long getCopyStartOffset(String nodeId) {
    for (CopyRestriction restriction : copyRestrictions) {
      if (restriction.nodeId().equals(nodeId)) {
        return restriction.fromOffset();
      }
    }
    return 0;
  }
}
