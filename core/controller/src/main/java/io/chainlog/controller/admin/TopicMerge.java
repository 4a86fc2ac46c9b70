package io.chainlog.controller.admin;

import io.chainlog.cluster.Catalog;
import io.chainlog.cluster.TopicDescriptor;
import io.chainlog.controller.state.ClusterState;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/** Merges the topics of a stale table, of a newer catalog, and of replicas that neither knows. */
final class TopicMerge {
  private static final int ADOPTED_CHAIN_LENGTH = 3;
  private static final int ADOPTED_MIN_CHAIN_LENGTH = 2;

  private final SortedMap<String, TopicDescriptor> topics = new TreeMap<>();
  private final Set<TopicDescriptor> deletedTopics = new LinkedHashSet<>();
  private final NavigableSet<Integer> assignedLogIds = new TreeSet<>();
  private final List<String> effects = new ArrayList<>();

  TopicMerge(ClusterState state, Catalog catalog, Set<Integer> reportedLogIds) {
    deletedTopics.addAll(state.createCatalog().deletedTopics());
    deletedTopics.addAll(catalog.deletedTopics());
    for (TopicDescriptor topic : deletedTopics) {
      assignedLogIds.addAll(topic.logIds());
      if (topic.logIds().stream().anyMatch(reportedLogIds::contains)) {
        effects.add(
            "Topic %s is deleted in the newest catalog, so the nodes delete its remaining replicas."
                .formatted(topic.name()));
      }
    }
    for (TopicDescriptor topic : catalog.topics()) {
      if (tryAddTopic(topic) && state.findTopic(topic.name()) == null) {
        effects.add("Topic %s is taken from the nodes' tables.".formatted(topic.name()));
      }
    }
    state.getTopics().forEach(this::tryAddTopic);
    var unassignedLogIds = new TreeSet<>(reportedLogIds);
    unassignedLogIds.addAll(state.getLogIds());
    unassignedLogIds.removeAll(assignedLogIds);
    while (!unassignedLogIds.isEmpty()) {
      adoptConsecutiveLogs(state, unassignedLogIds);
    }
  }

  private boolean tryAddTopic(TopicDescriptor topic) {
    if (topics.containsKey(topic.name())
        || topic.logIds().stream().anyMatch(assignedLogIds::contains)) {
      return false;
    }
    topics.put(topic.name(), topic);
    assignedLogIds.addAll(topic.logIds());
    return true;
  }

  private void adoptConsecutiveLogs(ClusterState state, NavigableSet<Integer> unassignedLogIds) {
    var logIds = new ArrayList<Integer>();
    for (int logId = unassignedLogIds.first(); unassignedLogIds.remove(logId); logId++) {
      logIds.add(logId);
    }
    String name = "adopted-" + logIds.getFirst();
    while (!tryAddTopic(
        new TopicDescriptor(
            name,
            state.deriveTopicId(logIds.getFirst()),
            logIds,
            ADOPTED_CHAIN_LENGTH,
            ADOPTED_MIN_CHAIN_LENGTH,
            0,
            0))) {
      name += "_";
    }
    effects.add(
        "%d logs whose topics no node knows become topic %s.".formatted(logIds.size(), name));
  }

  SortedMap<String, TopicDescriptor> getTopics() {
    return topics;
  }

  Set<TopicDescriptor> getDeletedTopics() {
    return deletedTopics;
  }

  int getNextLogId() {
    return assignedLogIds.isEmpty() ? 0 : assignedLogIds.last() + 1;
  }

  List<String> getEffects() {
    return effects;
  }
}
