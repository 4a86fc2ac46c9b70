package io.chainlog.kafka.group;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.ToLongFunction;

/**
 * The id that each topic had when a running group was first assigned it. It outlasts the rebalances
 * that follow the topic's deletion, so that the group starts a re-created topic at offset 0.
 */
final class ConsumedTopics {
  /** Bounds the names that no member is assigned any more. */
  private static final int MAX_UNASSIGNED_COUNT = 1000;

  private final SequencedMap<String, Long> firstIds;

  ConsumedTopics(Map<String, Long> storedIds) {
    firstIds = new LinkedHashMap<>(storedIds);
  }

  Map<String, Long> copyIds() {
    return new LinkedHashMap<>(firstIds);
  }

  boolean isRecreated(String topic, long currentId) {
    return currentId >= 0 && firstIds.getOrDefault(topic, currentId) != currentId;
  }

  void recordAssignments(Collection<GroupMember> members) {
    var assignedIds = new LinkedHashMap<String, Long>();
    members.forEach(member -> assignedIds.putAll(member.topicIds));
    assignedIds.forEach((topic, id) -> firstIds.putLast(topic, firstIds.getOrDefault(topic, id)));
    while (firstIds.size() > assignedIds.size() + MAX_UNASSIGNED_COUNT) {
      firstIds.pollFirstEntry();
    }
  }

  /** A group without members applies {@code auto.offset.reset} to a topic that is deleted later. */
  void retainDeletedTopics(ToLongFunction<String> topicIdFinder) {
    firstIds
        .entrySet()
        .removeIf(topic -> topic.getValue() == topicIdFinder.applyAsLong(topic.getKey()));
  }
}
