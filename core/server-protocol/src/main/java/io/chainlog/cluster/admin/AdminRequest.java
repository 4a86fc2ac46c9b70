package io.chainlog.cluster.admin;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.Quota;
import io.chainlog.cluster.TopicConfig;
import io.chainlog.cluster.wire.SinceVersion;
import io.chainlog.protocol.KeyHashType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request to the controller leader. Any request may be answered by {@link
 * AdminResponse.Failure}. With {@code preview} set, a request changes nothing and its {@link
 * AdminResponse.Result} lists the effects that it would have.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface AdminRequest {
  /**
   * Answered by {@link AdminResponse.Status}.
   *
   * @param afterChangeSequence only changes with a higher sequence are listed; 0 for all retained
   */
  record GetStatus(long afterChangeSequence) implements AdminRequest {}

  /** Answered by {@link AdminResponse.Topics}. */
  record ListTopics() implements AdminRequest {}

  /** Answered by {@link AdminResponse.Revision}. */
  record GetRevision() implements AdminRequest {}

  /** Answered by {@link AdminResponse.History}. */
  record GetHistory() implements AdminRequest {}

  /**
   * Makes sure that a change whose outcome is unknown is not applied from now on. The {@link
   * AdminResponse.Result} is final, and is {@code applied} exactly if that change was.
   */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record CancelChange(ChangeId change) implements AdminRequest {}

  /** Deletes a topic and all its entries. Its log ids are never used again. */
  record DeleteTopic(String topic, boolean preview) implements AdminRequest {}

  /**
   * Succeeds without a change if the topic exists with the same settings. A {@code minSites} of 0
   * selects the default.
   */
  record CreateTopic(
      String topic,
      int logCount,
      int chainLength,
      int minChainLength,
      long retentionBytes,
      long retentionMs,
      KeyHashType keyHash,
      boolean preview,
      @SinceVersion(ClusterVersion.RELEASE_1_2) int minSites,
      @SinceVersion(ClusterVersion.RELEASE_1_2) TopicConfig config)
      implements AdminRequest {
    @JsonCreator
    public CreateTopic {}

    public CreateTopic(
        String topic,
        int logCount,
        int chainLength,
        int minChainLength,
        long retentionBytes,
        long retentionMs,
        KeyHashType keyHash,
        boolean preview,
        int minSites) {
      this(
          topic,
          logCount,
          chainLength,
          minChainLength,
          retentionBytes,
          retentionMs,
          keyHash,
          preview,
          minSites,
          TopicConfig.NONE);
    }

    public CreateTopic withConfig(TopicConfig value) {
      return new CreateTopic(
          topic,
          logCount,
          chainLength,
          minChainLength,
          retentionBytes,
          retentionMs,
          keyHash,
          preview,
          minSites,
          value);
    }

    public CreateTopic(
        String topic,
        int logCount,
        int chainLength,
        int minChainLength,
        long retentionBytes,
        long retentionMs,
        KeyHashType keyHash,
        boolean preview) {
      this(
          topic,
          logCount,
          chainLength,
          minChainLength,
          retentionBytes,
          retentionMs,
          keyHash,
          preview,
          0);
    }

    public CreateTopic(
        String topic,
        int logCount,
        int chainLength,
        int minChainLength,
        long retentionBytes,
        long retentionMs,
        KeyHashType keyHash) {
      this(
          topic,
          logCount,
          chainLength,
          minChainLength,
          retentionBytes,
          retentionMs,
          keyHash,
          false);
    }

    public CreateTopic(
        String topic,
        int logCount,
        int chainLength,
        int minChainLength,
        long retentionBytes,
        long retentionMs) {
      this(
          topic,
          logCount,
          chainLength,
          minChainLength,
          retentionBytes,
          retentionMs,
          KeyHashType.DEFAULT);
    }
  }

  /** A limit of 0 turns that kind of retention off. */
  record SetRetention(String topic, long retentionBytes, long retentionMs, boolean preview)
      implements AdminRequest {}

  /**
   * Changes the named settings and the retention limits together. A null limit stays as it is, and
   * 0 turns it off.
   *
   * @param resumesAgeLimit whether a suspension ends even if the age limit is unchanged
   */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record ConfigureTopic(
      String topic,
      TopicConfig changes,
      @Nullable Long retentionBytes,
      @Nullable Long retentionMs,
      boolean preview,
      @SinceVersion(ClusterVersion.RELEASE_1_3) boolean resumesAgeLimit)
      implements AdminRequest {}

  /** A {@code minSites} of 0 keeps the topic's value, as far as {@code minChainLength} allows. */
  record SetChainLength(
      String topic,
      int chainLength,
      int minChainLength,
      boolean preview,
      @SinceVersion(ClusterVersion.RELEASE_1_2) int minSites)
      implements AdminRequest {
    @JsonCreator
    public SetChainLength {}

    public SetChainLength(String topic, int chainLength, int minChainLength, boolean preview) {
      this(topic, chainLength, minChainLength, preview, 0);
    }
  }

  /** Deletes the entries below {@code offset}. */
  record TrimLog(String topic, int log, long offset, boolean preview) implements AdminRequest {}

  /** A {@link TrimLog} that applications send routinely, so the history omits it. */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record DeleteRecords(String topic, int log, long offset) implements AdminRequest {}

  /**
   * Ends a compaction. It trims a log of the snapshot topic {@code topic} to the first page of a
   * snapshot, and the compacted log to that snapshot's end. It is not applied before an archive of
   * the topics has the page at {@code endPageOffset}, which completes the snapshot.
   */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record TrimCompactedLog(
      String topic, int log, long pageOffset, long endOffset, long endPageOffset)
      implements AdminRequest {}

  /** Ends a node's compaction of a checkpoint log: no current value lies below {@code offset}. */
  record TrimCheckpoints(int log, long offset) implements AdminRequest {}

  /**
   * Sets the archive of a topic, or removes it if {@code url} is empty.
   *
   * @param reverify whether to discard the archived offsets although the URL is unchanged
   */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record SetArchive(String topic, String url, boolean reverify, boolean preview)
      implements AdminRequest {}

  /**
   * Creates the topics of an empty cluster from archives, which it only reads until {@link
   * ResumeArchive}.
   *
   * @param highestLogId the highest to which a restored checkpoint can refer, or 0 if that is
   *     unknown
   */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record RestoreArchive(
      List<RestoredTopic> topics,
      boolean preview,
      @SinceVersion(ClusterVersion.RELEASE_1_3) int highestLogId)
      implements AdminRequest {}

  /** Lets archivers continue the archives from which the cluster was restored. */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record ResumeArchive(boolean preview) implements AdminRequest {}

  /**
   * Moves the start of each log of a topic up to its element of {@code offsets}, so that the
   * objects below it can be deleted. It fails unless the topic's archive still has {@code
   * archiveId}.
   */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record ExpireArchive(String topic, long archiveId, List<Long> offsets, boolean preview)
      implements AdminRequest {}

  /** From an archiver. It fails unless the log is still archived in {@code historyId}. */
  sealed interface ArchiverRequest {
    String topic();

    int log();

    long historyId();
  }

  /** Changes nothing. */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record CheckArchiveHistory(String topic, int log, long historyId)
      implements AdminRequest, ArchiverRequest {}

  /**
   * Allows trims up to {@code offset}, below which every object has been read back.
   *
   * @param digest that of the last object
   * @param timestampMs that of the last entry, or 0
   */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record ReportArchivedOffset(
      String topic, int log, long historyId, long offset, String digest, long timestampMs)
      implements AdminRequest, ArchiverRequest {}

  /**
   * Shows {@code message} in the status, unless the log is archived beyond {@code archivedOffset}.
   *
   * @param damaged whether an object is missing, damaged or foreign, which stops all trims of the
   *     log until the next success
   */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record ReportArchiveFailure(
      String topic, int log, long historyId, long archivedOffset, String message, boolean damaged)
      implements AdminRequest, ArchiverRequest {}

  /** Caps each replica's copy rate. 0 removes the cap. */
  record SetCopyLimit(long bytesPerSecond) implements AdminRequest {}

  /** Adds or replaces a {@link Quota}. A rate of 0 removes it. */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record SetQuota(Quota.Subject subject, String pattern, long bytesPerSecond)
      implements AdminRequest {}

  /** Moves every replica off the node, and places no new one on it. */
  record DrainNode(String node, boolean preview) implements AdminRequest {}

  /** Lets a node, or with an empty {@code node} a rack, stop without being replaced. */
  record BeginMaintenance(String node, String rack, long durationMs) implements AdminRequest {}

  /** Ends {@link BeginMaintenance} before it expires. */
  record EndMaintenance(String node, String rack) implements AdminRequest {}

  /** Reverts {@link DrainNode}. */
  record UndrainNode(String node) implements AdminRequest {}

  /** {@link DrainNode} for every node of a site. */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record DrainSite(String site, boolean preview) implements AdminRequest {}

  /** Reverts {@link DrainSite}. */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record UndrainSite(String site) implements AdminRequest {}

  /** {@link DeclareNodeLost} for every node of a site. None may be running. */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record DeclareSiteLost(String site, boolean preview) implements AdminRequest {}

  /** Sets for how long the replicas in a site that is down are not replaced. */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record SetSiteOutageWait(long waitMs) implements AdminRequest {}

  /** Refuses the node's data directory for good. No log may still depend on it. */
  record RemoveNode(String node, boolean preview) implements AdminRequest {}

  /** Answered by {@link AdminResponse.StopSafety}. */
  record CheckSafeToStop(String node) implements AdminRequest {}

  /** States that the node's disk will not return, so that no recovery waits for it. */
  record DeclareNodeLost(String node, boolean preview) implements AdminRequest {}

  /**
   * Gives up the entries of which no node that is up has an intact copy.
   *
   * @param minResumeOffset from the preview; the request fails if the log would resume below it
   * @param maxLostEntries from the preview; the most entries that are given up inside the log
   * @param previewRevision the revision that the sender read before its preview, or 0. A lost end
   *     requires it, because {@code minResumeOffset} does not limit the entries after that offset.
   */
  record AcceptDataLoss(
      String topic,
      int log,
      long minResumeOffset,
      long maxLostEntries,
      boolean preview,
      long previewRevision)
      implements AdminRequest {
    @JsonCreator
    public AcceptDataLoss {}

    public AcceptDataLoss(
        String topic, int log, long minResumeOffset, long maxLostEntries, boolean preview) {
      this(topic, log, minResumeOffset, maxLostEntries, preview, 0);
    }
  }

  /**
   * States that the controllers and the log's running members have all their synced writes, so that
   * the log waits for no other node. It states nothing about the other nodes' disks.
   */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record ResumeLog(String topic, int log, boolean preview) implements AdminRequest {}

  /** Applies {@link ResumeLog} to every log whose wait it ends. */
  @SinceVersion(ClusterVersion.RELEASE_1_2)
  record ResumeAllLogs(boolean preview) implements AdminRequest {}

  /** Deletes a diverged replica, so that its node can hold the log again. */
  record DeleteReplica(String topic, int log, String node, boolean preview)
      implements AdminRequest {}

  /** Commits the leader's latest cluster version. No earlier release can run afterwards. */
  record FinalizeUpgrade(boolean preview) implements AdminRequest {}

  /** Moves replicas from the fullest nodes to the emptiest ones. */
  record Rebalance(boolean preview) implements AdminRequest {}

  /**
   * Ends the halt of controllers that were restored from a log older than the nodes' state. Every
   * log is fenced above the epochs that nodes know. Each node must poll or have been declared lost.
   *
   * @param trustedNodes the ids of nodes that look like those of a restored copy, but are not
   * @param fromBackup whether the nodes' directories are older than the cluster that wrote them, so
   *     that every log continues after a gap
   * @param currentDisks whether the nodes' directories have all their synced writes. One of the two
   *     statements is required if all replicas of a log have restarted.
   */
  record AdoptNodeState(
      List<String> trustedNodes,
      boolean preview,
      @SinceVersion(ClusterVersion.RELEASE_1_2) boolean fromBackup,
      @SinceVersion(ClusterVersion.RELEASE_1_3) boolean currentDisks)
      implements AdminRequest {
    @JsonCreator
    public AdoptNodeState {}

    public AdoptNodeState(List<String> trustedNodes, boolean preview) {
      this(trustedNodes, preview, /* fromBackup= */ false, /* currentDisks= */ false);
    }
  }

  /**
   * Replaces one member of the Raft group, or with an empty {@code oldId} adds one. The controller
   * server executes it.
   *
   * @param raftAddress the new controller's address for other controllers
   * @param pollAddress the new controller's address for nodes
   */
  record ReplaceController(
      String oldId, String newId, String raftAddress, String pollAddress, boolean preview)
      implements AdminRequest {}
}
