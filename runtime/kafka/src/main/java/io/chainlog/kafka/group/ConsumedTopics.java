package io.chainlog.kafka.group;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * The id that each topic had when the group was first assigned it, so that the group starts a
 * re-created topic at offset 0. It outlasts the members, because a removed one may still run.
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
}
