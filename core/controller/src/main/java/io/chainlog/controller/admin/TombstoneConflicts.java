package io.chainlog.controller.admin;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.Poll;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.controller.state.ClusterState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses an adoption that would apply a tombstone of another history. Nodes delete by log id, and
 * controllers that have lost decisions can assign a log id again.
 */
final class TombstoneConflicts {
  private static final String ADVICE =
      "; stop the nodes that know of that deletion, start the controllers on empty directories, and"
          + " repeat the adoption";

  private TombstoneConflicts() {}

  static void checkTombstones(ClusterState state, StaleStateGuard guard) {
    List<TopicDescriptor> ownTombstones = state.createCatalog().deletedTopics();
    if (!ownTombstones.isEmpty() && guard.selectClusterId() != state.getSettings().clusterId()) {
      throw AdminException.rejectState(
          "these controllers have deleted topic %s, whose log ids may be in use in cluster %016x%s"
              .formatted(ownTombstones.getFirst().name(), guard.selectClusterId(), ADVICE));
    }
    var tombstonesByLogId = new HashMap<Integer, TopicDescriptor>();
    Stream.concat(guard.selectCatalog().deletedTopics().stream(), ownTombstones.stream())
        .forEach(topic -> topic.logIds().forEach(logId -> tombstonesByLogId.put(logId, topic)));
    checkTopics(state.getTopics(), tombstonesByLogId);
    for (StaleStateGuard.Observation observation : guard.listObservations()) {
      Catalog catalog = observation.catalog();
      if (catalog != null) {
        checkTopics(catalog.topics(), tombstonesByLogId);
      }
    }
    guard.selectCatalog().deletedTopics().forEach(topic -> checkMajority(state, guard, topic));
  }

  /** The newest catalog may be that of a node of a restored copy, in which the topic is deleted. */
  private static void checkMajority(
      ClusterState state, StaleStateGuard guard, TopicDescriptor tombstone) {
    var nodeIdsWithTombstone = new ArrayList<String>();
    var nodeIdsWithTopic = new ArrayList<String>();
    Set<Integer> logIds = Set.copyOf(tombstone.logIds());
    boolean hasReplica = false;
    for (StaleStateGuard.Observation observation : guard.listObservations()) {
      Poll poll = observation.poll();
      Catalog catalog = observation.catalog();
      hasReplica |= poll.replicas().stream().anyMatch(report -> logIds.contains(report.logId()));
      if (catalog != null && containsTopic(catalog.deletedTopics(), tombstone)) {
        nodeIdsWithTombstone.add(poll.node().identity().nodeId());
      } else if (poll.stamp().version() > 0
          && containsTopic(catalog != null ? catalog.topics() : state.getTopics(), tombstone)) {
        // A node that agrees with the table sends no catalog.
        nodeIdsWithTopic.add(poll.node().identity().nodeId());
      }
    }
    if (hasReplica && nodeIdsWithTopic.size() > nodeIdsWithTombstone.size()) {
      throw AdminException.rejectState(
          ("topic %s is deleted only on the nodes %s; if they belong to a restored copy, stop them"
                  + " and restart the controllers; to confirm the deletion, restart the nodes %s"
                  + " without their file 'catalog'")
              .formatted(tombstone.name(), nodeIdsWithTombstone, nodeIdsWithTopic));
    }
  }

  private static boolean containsTopic(List<TopicDescriptor> topics, TopicDescriptor topic) {
    return topics.stream().anyMatch(other -> other.topicId() == topic.topicId());
  }

  private static void checkTopics(
      List<TopicDescriptor> topics, Map<Integer, TopicDescriptor> tombstonesByLogId) {
    for (TopicDescriptor topic : topics) {
      for (int logId : topic.logIds()) {
        TopicDescriptor tombstone = tombstonesByLogId.get(logId);
        if (tombstone != null && tombstone.topicId() != topic.topicId()) {
          throw AdminException.rejectState(
              "log id %d belongs both to topic %s and to the deleted topic %s%s"
                  .formatted(logId, topic.name(), tombstone.name(), ADVICE));
        }
      }
    }
  }
}
