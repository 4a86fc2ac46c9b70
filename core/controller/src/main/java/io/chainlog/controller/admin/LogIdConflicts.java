package io.chainlog.controller.admin;

import io.chainlog.cluster.CatalogRecord;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.controller.state.ClusterState;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Refuses an adoption that would apply a tombstone or merge the replicas of another topic. Nodes
 * know a log only by its id, which controllers that have lost decisions can assign again.
 */
final class LogIdConflicts {
  private static final String ADVICE =
      "; stop the nodes that know of that deletion, start the controllers on empty directories, and"
          + " repeat the adoption";

  private LogIdConflicts() {}

  static void checkTombstones(ClusterState state, NodeObservations observations) {
    List<TopicDescriptor> ownTombstones = state.createCatalog().deletedTopics();
    if (!ownTombstones.isEmpty()
        && observations.selectClusterId() != state.getSettings().clusterId()) {
      throw AdminException.rejectState(
          "these controllers have deleted topic %s, whose log ids may be in use in cluster %016x%s"
              .formatted(ownTombstones.getFirst().name(), observations.selectClusterId(), ADVICE));
    }
    var tombstonesByLogId = new HashMap<Integer, TopicDescriptor>();
    Stream.concat(observations.selectCatalog().deletedTopics().stream(), ownTombstones.stream())
        .forEach(topic -> topic.logIds().forEach(logId -> tombstonesByLogId.put(logId, topic)));
    checkTopics(state.getTopics(), tombstonesByLogId);
    for (NodeObservations.Observation observation : observations.listObservations()) {
      CatalogRecord.Stored stored = observation.catalog();
      if (stored != null) {
        checkTopics(stored.catalog().topics(), tombstonesByLogId);
      }
    }
  }

  static void checkListedTopics(ClusterState state, NodeObservations observations) {
    for (TopicDescriptor topic : observations.selectCatalog().topics()) {
      for (int logId : topic.logIds()) {
        if (!state.hasLog(logId)) {
          continue;
        }
        TopicDescriptor own = state.getTopicOfLog(state.getLog(logId)).value();
        if (own.topicId() != topic.topicId()) {
          throw AdminException.rejectState(
              ("log id %d belongs both to topic %s of the nodes and to topic %s of the controllers;"
                      + " stop the nodes that have followed these controllers, start the controllers"
                      + " on empty directories, and repeat the adoption")
                  .formatted(logId, topic.name(), own.name()));
        }
      }
    }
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
