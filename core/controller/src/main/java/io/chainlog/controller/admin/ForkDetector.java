package io.chainlog.controller.admin;

import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.Lineage;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.controller.admin.NodeObservations.Observation;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.UnverifiedState;
import java.util.List;
import java.util.Objects;

/**
 * Refuses an adoption of nodes that may not share one history. A cluster and its restored copy
 * issue the same epochs and log ids for different entries, so the higher epoch proves nothing.
 */
final class ForkDetector {
  private final ClusterState state;
  private final NodeObservations observations;
  private final long nowMs;

  /** The nodes that have state of the cluster to adopt. */
  private final List<Observation> voters;

  ForkDetector(ClusterState state, NodeObservations observations, long nowMs) {
    this.state = state;
    this.observations = observations;
    this.nowMs = nowMs;
    long clusterId = observations.selectClusterId();
    voters =
        observations.listObservations().stream()
            .filter(node -> node.mayBelongTo(clusterId))
            .filter(node -> node.poll().stamp().version() > 0 || !node.poll().replicas().isEmpty())
            .toList();
  }

  /** {@code trustedNodeIds} are the nodes that an operator has declared to be no copies. */
  void checkSingleHistory(List<String> trustedNodeIds) {
    List<Observation> duplicates = observations.listDuplicates(nowMs);
    if (!duplicates.isEmpty()) {
      throw AdminException.rejectState(
          "the nodes %s use the ids of other running nodes; stop those of a restored copy"
              .formatted(formatNodes(duplicates)));
    }
    for (String nodeId : trustedNodeIds) {
      if (observations.viewNodes(nowMs).stream().noneMatch(node -> node.getId().equals(nodeId))) {
        throw AdminException.rejectNode(nodeId);
      }
    }
    // This fork is proven, so no trust overrides it.
    List<Observation> outdatedNodes =
        voters.stream()
            .filter(node -> node.catalog() != null)
            .filter(node -> hasTableContinuedWithout(node) && !isAdoptableAfterHalt(node))
            .toList();
    // As in the checks below, a majority counts as the original.
    if (!outdatedNodes.isEmpty() && 2 * outdatedNodes.size() <= voters.size()) {
      throw AdminException.rejectState(
          "the nodes %s have a history that the cluster has left, as after a restore, and their catalogs could delete its later entries; stop them and declare them lost"
              .formatted(formatNodes(outdatedNodes)));
    }
    observations.selectNewestNode().ifPresent(this::checkDeletions);

    // A node that agrees with the table sends no catalog.
    List<Observation> suspects =
        voters.stream()
            .filter(node -> node.conflict() != null && node.catalog() != null)
            .filter(node -> !trustedNodeIds.contains(node.getNodeId()))
            .toList();
    rejectNodes(
        suspects.stream().filter(node -> !hasKnownRegistration(node)).toList(),
        "last started under a controller leader that most nodes do not know");
    observations
        .selectNewestNode()
        .ifPresent(
            newest ->
                rejectNodes(
                    suspects.stream()
                        .filter(
                            node ->
                                !getCatalog(newest).lineage().containsStamp(node.poll().stamp()))
                        .toList(),
                    "have another history than " + formatNodes(List.of(newest))));
  }

  /** No trust lets the catalog of {@code newest} delete a topic that another history has kept. */
  private void checkDeletions(Observation newest) {
    for (TopicDescriptor deleted : getCatalog(newest).catalog().deletedTopics()) {
      List<Observation> holders =
          voters.stream()
              .filter(node -> node.catalog() != null)
              .filter(node -> !getLineage(newest).containsStamp(node.poll().stamp()))
              .filter(
                  node ->
                      getCatalog(node).catalog().topics().stream()
                          .anyMatch(topic -> topic.logIds().equals(deleted.logIds())))
              .toList();
      if (!holders.isEmpty()) {
        throw AdminException.rejectState(
            "topic %s is deleted in the history of %s, but exists in the other history of %s, as after a restore; stop the nodes of one history and declare them lost"
                .formatted(deleted.name(), formatNodes(List.of(newest)), formatNodes(holders)));
      }
    }
  }

  /**
   * If the original has elected no leader since the backup, its nodes merely seem to have missed
   * the copy's election. Only their number distinguishes the two cases.
   */
  private boolean hasKnownRegistration(Observation node) {
    long leadershipId = getCatalog(node).registrationLeadershipId();
    return state.getLineage().containsLeadership(leadershipId)
        || 2
                * voters.stream()
                    .filter(voter -> getLineage(voter).containsLeadership(leadershipId))
                    .count()
            > voters.size();
  }

  /**
   * Returns whether nodes with replicas have followed the table beyond the history of {@code node}.
   */
  private boolean hasTableContinuedWithout(Observation node) {
    return !state.getLineage().containsStamp(node.poll().stamp())
        && voters.stream()
            .filter(voter -> voter.conflict() == null && !voter.poll().replicas().isEmpty())
            .anyMatch(voter -> !getLineage(node).containsStamp(voter.poll().stamp()));
  }

  /**
   * The table has continued only those logs for which an unverified node was not needed, and in
   * higher epochs. Of that node's decisions, only a deletion could destroy their later entries.
   */
  private boolean isAdoptableAfterHalt(Observation node) {
    UnverifiedState unverified = state.getSettings().restore().unverified();
    return unverified.nodeIds().contains(node.getNodeId())
        && getCatalog(node).catalog().deletedTopics().stream()
            .flatMap(topic -> topic.logIds().stream())
            .allMatch(logId -> !state.hasLog(logId) || unverified.containsLog(logId));
  }

  private static Lineage getLineage(Observation node) {
    return node.catalog() == null ? Lineage.EMPTY : getCatalog(node).lineage();
  }

  private static CatalogRecord.Stored getCatalog(Observation node) {
    return Objects.requireNonNull(node.catalog());
  }

  private static void rejectNodes(List<Observation> nodes, String reason) {
    if (!nodes.isEmpty()) {
      throw AdminException.rejectState(
          ("the nodes %s %s; replace the nodes of a restored copy by the originals, or stop them and"
                  + " declare them lost; if no copy exists, add --trust-nodes %s")
              .formatted(
                  formatNodes(nodes),
                  reason,
                  String.join(",", nodes.stream().map(Observation::getNodeId).toList())));
    }
  }

  private static List<String> formatNodes(List<Observation> nodes) {
    return nodes.stream()
        .map(node -> node.getNodeId() + " at " + node.poll().node().clientAddress())
        .toList();
  }
}
