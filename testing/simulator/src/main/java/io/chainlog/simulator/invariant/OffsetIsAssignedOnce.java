package io.chainlog.simulator.invariant;

import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.TopicDescriptor;
import java.util.HashMap;
import java.util.Map;

/**
 * P3: no offset of a topic name and log index is committed with two entries, across deletions and
 * losses, and every committed offset was reserved by the controllers.
 */
final class OffsetIsAssignedOnce extends Invariant {
  private record LogKey(String topic, int index) {}

  private final Map<Integer, LogKey> keysByLogId = new HashMap<>();
  private final Map<LogKey, Map<Long, CommittedEntry>> assignments = new HashMap<>();
  private final Map<Integer, Long> reservedOffsets = new HashMap<>();

  OffsetIsAssignedOnce() {
    super("P3");
  }

  void recordTopic(TopicDescriptor topic) {
    OffsetReservation reservation = topic.reservation();
    for (int logId : topic.logIds()) {
      var key = new LogKey(topic.name(), logId - topic.logIds().getFirst());
      if (keysByLogId.putIfAbsent(logId, key) == null && reservation == null) {
        // Before cluster version 4, every topic starts at offset 0.
        assignments.remove(key);
      }
      if (reservation != null) {
        reservedOffsets.merge(logId, reservation.endOffset(), Math::max);
      }
    }
  }

  @Override
  void checkFirstCommit(ReferenceLog log, CommittedEntry entry) {
    CommittedEntry earlier =
        assignments
            .computeIfAbsent(keysByLogId.get(entry.logId()), _ -> new HashMap<>())
            .put(entry.offset(), entry);
    requireThat(earlier == null, "%s reuses the offset of %s", entry, earlier);
    long reservedOffset = reservedOffsets.getOrDefault(entry.logId(), Long.MAX_VALUE);
    requireThat(
        entry.offset() < reservedOffset,
        "%s is not below reservedOffset=%d",
        entry,
        reservedOffset);
  }
}
