package io.chainlog.controller.state;

import com.fasterxml.jackson.annotation.JsonProperty;
import io.chainlog.cluster.ChainConfiguration;
import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.ClusterVersion;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.RepairOrders;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.wire.SinceVersion;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Everything that the controllers have decided about one log. Nodes see only {@code chain}.
 *
 * @param index the log's index in its topic
 * @param activeEpoch the last epoch known to be active, or 0
 * @param epochs the running epochs from the last one known to be active to the current one: the
 *     input of the coverage rule. Of epochs with equal member sets, only the last is kept.
 * @param referencePosition in a fenced epoch that has a reference, the position that it reported
 * @param dataLosses every accepted data loss, because a replica from before it can return at any
 *     time
 * @param lossPreviewEpoch the fenced epoch of the last unconfirmed preview of a lost end, or 0
 * @param lossPreviewPosition where that preview resumed the log, or null
 * @param archive null until an archiver reports
 * @param committedTermStarts the first markers of the last terms up to {@code activeEpoch}, in
 *     order. After a loss they show which entries of a former member have committed.
 * @param admittedNodeIds the standbys that have passed the succession rule, which a later leader
 *     cannot check again while most nodes are down
 */
public record LogRecord(
    String topic,
    int index,
    ChainConfiguration chain,
    long activeEpoch,
    List<EpochRecord> epochs,
    @Nullable LogPosition referencePosition,
    @Nullable ReplicaMove move,
    List<DataLoss> dataLosses,
    @JsonProperty(defaultValue = "[]") List<CopyTarget> copyTargets,
    @JsonProperty(defaultValue = "0") long lossPreviewEpoch,
    @JsonProperty(defaultValue = "null") @Nullable LogPosition lossPreviewPosition,
    @SinceVersion(ClusterVersion.RELEASE_1_2) @Nullable ArchiveProgress archive,
    @SinceVersion(ClusterVersion.RELEASE_1_3) List<LogPosition> committedTermStarts,
    @SinceVersion(ClusterVersion.RELEASE_1_3) List<String> admittedNodeIds) {

  /** Returns an empty log. */
  public static LogRecord createLog(
      String topic, int index, int logId, long epoch, List<NodeIdentity> identities) {
    var members = identities.stream().map(id -> new ChainMember(id, ChainMember.State.SERVING));
    var chain =
        new ChainConfiguration(
            logId,
            epoch,
            ChainConfiguration.Mode.RUNNING,
            members.toList(),
            List.of(),
            identities.stream().map(NodeIdentity::nodeId).sorted().toList(),
            false,
            0,
            RepairOrders.NONE);
    return new LogRecord(
        topic,
        index,
        chain,
        0,
        List.of(new EpochRecord(epoch, identities)),
        null,
        null,
        List.of(),
        List.of(),
        0,
        null,
        null,
        List.of(),
        List.of());
  }

  /** Returns whether the log may have committed entries that the preview did not count. */
  public boolean hasRunSinceLossPreview() {
    return lossPreviewEpoch > 0 && epochs.getLast().epoch() > lossPreviewEpoch;
  }

  /** Returns whether {@code position} may lack committed entries that the preview kept. */
  public boolean isBeforeLossPreview(@Nullable LogPosition position) {
    return position != null
        && lossPreviewPosition != null
        && position.isBefore(lossPreviewPosition);
  }

  /** Returns the end of the last gap whose request ids are lost, or 0. */
  public long findGapEndOffset() {
    return dataLosses.stream().mapToLong(DataLoss::gapEndOffset).reduce(0, Math::max);
  }

  public boolean isFenced() {
    return chain.mode() == ChainConfiguration.Mode.FENCED;
  }

  public boolean isActive() {
    return activeEpoch == chain.epoch();
  }

  public String formatName() {
    return topic + "/" + index;
  }

  public List<NodeIdentity> getMemberIdentities() {
    // A plan calls this dozens of times, and a stream is slow without the optimizing compiler.
    List<ChainMember> members = chain.members();
    var identities = new NodeIdentity[members.size()];
    for (int index = 0; index < identities.length; index++) {
      identities[index] = members.get(index).identity();
    }
    return List.of(identities);
  }

  public List<String> getMemberIds() {
    return chain.members().stream().map(member -> member.identity().nodeId()).toList();
  }

  /** Returns the nodes whose replicas the next running epoch may continue. */
  public Set<String> listSourceIds() {
    var nodeIds = new TreeSet<>(isFenced() ? chain.holders() : getMemberIds());
    epochs.forEach(epoch -> epoch.members().forEach(member -> nodeIds.add(member.nodeId())));
    return nodeIds;
  }

  /** Returns the nodes that can be members of a later epoch without a further catalog version. */
  public Set<String> listEligibleIds() {
    Set<String> nodeIds = listSourceIds();
    chain.learners().forEach(learner -> nodeIds.add(learner.nodeId()));
    return nodeIds;
  }

  /** Returns whether any process of the node is a member or a learner. */
  public boolean isListed(String nodeId) {
    return getMemberIds().contains(nodeId)
        || chain.learners().stream().anyMatch(learner -> learner.nodeId().equals(nodeId));
  }

  /** Returns whether the coverage rule may need the data directory of {@code identity}. */
  public boolean dependsOnStorage(NodeIdentity identity) {
    return epochs.stream().anyMatch(epoch -> epoch.containsStorage(identity));
  }

  /** Returns the members that ran under the id of {@code node}, on another data directory. */
  public List<NodeIdentity> listEarlierStorages(NodeIdentity node) {
    return epochs.stream()
        .flatMap(epoch -> epoch.members().stream())
        .filter(
            member ->
                member.nodeId().equals(node.nodeId()) && member.storageId() != node.storageId())
        .toList();
  }

  /** Returns whether a replica holds entries that were given up. */
  public boolean hasDiscarded(NodeIdentity holder, ReplicaReport report) {
    boolean isNeeded =
        chain.findMemberIndex(holder) >= 0
            || chain.learners().contains(holder)
            || dependsOnStorage(holder);
    return dataLosses.stream().anyMatch(loss -> loss.hasDiscarded(holder, report, isNeeded));
  }

  public @Nullable CopyTarget findCopyTarget(NodeIdentity identity) {
    for (CopyTarget target : copyTargets) {
      if (target.nodeId().equals(identity.nodeId()) && target.storageId() == identity.storageId()) {
        return target;
      }
    }
    return null;
  }

  public LogEditor editLog() {
    return new LogEditor(this);
  }
}
