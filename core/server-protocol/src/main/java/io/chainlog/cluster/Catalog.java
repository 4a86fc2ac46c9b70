package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of the chain table that the replicas do not imply. Every node stores it, so that the
 * controllers can rebuild the table from the nodes.
 *
 * @param nextLogId no log has ever had this id or a higher one
 * @param deletedTopics tombstones: an operator has deleted these topics and their logs
 * @param baseEpoch the highest epoch that an adoption or a cold start has skipped
 * @param clusterVersion the committed version, as of {@link ClusterVersion#encodeField}
 * @param minFirstOffset no topic that is created from now on starts below it
 * @param lostDisks the directories that {@code nodes} no longer lists, and that a log still needed
 *     when the catalog last changed
 */
public record Catalog(
    long topicGeneration,
    int nextLogId,
    List<TopicDescriptor> topics,
    List<TopicDescriptor> deletedTopics,
    List<Node> nodes,
    List<AcceptedLoss> losses,
    long clusterId,
    long baseEpoch,
    @SinceVersion(ClusterVersion.RELEASE_1_2) int clusterVersion,
    @SinceVersion(ClusterVersion.RELEASE_1_2) List<Quota> quotas,
    @SinceVersion(ClusterVersion.RELEASE_1_2) long minFirstOffset,
    @SinceVersion(ClusterVersion.RELEASE_1_3) List<LostDisks> lostDisks,
    @SinceVersion(ClusterVersion.RELEASE_1_3) @Nullable Long siteOutageWaitMs,
    @SinceVersion(ClusterVersion.RELEASE_1_3) List<EligibleNodes> eligibleNodes) {

  public int getClusterVersion() {
    return ClusterVersion.decodeField(clusterVersion);
  }

  /**
   * A registered data directory.
   *
   * @param removed whether an operator has removed it
   * @param removedStorageIds the node's earlier directories that an operator has removed
   * @param abandonedEpoch the first epoch of the adoption that gave it up, or 0 once it has
   *     returned
   */
  public record Node(
      String nodeId,
      long storageId,
      String clientAddress,
      String peerAddress,
      boolean removed,
      List<Long> removedStorageIds,
      long abandonedEpoch,
      @SinceVersion(ClusterVersion.RELEASE_1_2) String site) {}

  /**
   * The nodes that can be members of a log without a further catalog, as indexes of {@code nodes}.
   */
  public record EligibleNodes(int logId, List<Integer> nodeIndexes) {}

  /** Of the members of {@code epoch}, {@code diskCount} were removed or have new directories. */
  public record LostDisks(int logId, long epoch, int diskCount) {}

  /**
   * The log resumed at {@code resumePosition} in {@code epoch}, without later entries and {@code
   * ranges}.
   *
   * @param gapEndOffset the end of the offsets whose request ids were given up too, or 0
   * @param resumesAtArchiveEnd whether the archive may have later epochs below that offset
   */
  public record AcceptedLoss(
      int logId,
      long epoch,
      LogPosition resumePosition,
      List<OffsetRange> ranges,
      @SinceVersion(ClusterVersion.RELEASE_1_2) long gapEndOffset,
      @SinceVersion(ClusterVersion.RELEASE_1_2) boolean resumesAtArchiveEnd) {
    /** Returns the offsets whose requests can be appended again. */
    public List<OffsetRange> listRangesWithLostIds() {
      return gapEndOffset > 0 && !ranges.isEmpty()
          ? ranges
          : OffsetRanges.createRanges(resumePosition.offset(), gapEndOffset);
    }
  }
}
