package io.chainlog.kafka.group;

import io.chainlog.client.LogName;
import io.chainlog.kafka.server.BoundedReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;
import org.apache.kafka.common.protocol.MessageUtil;

/**
 * Reads the topic names in a consumer's assignment and subscription, which are otherwise opaque.
 */
final class AssignedTopics {
  private AssignedTopics() {}

  /** Returns none for an empty assignment, or one of another protocol. */
  static List<String> listTopics(byte[] assignment) {
    return decodeAssignment(assignment).assignedPartitions().stream()
        .map(ConsumerProtocolAssignment.TopicPartition::topic)
        .toList();
  }

  /** Returns none if the assignor has added data of its own, which may refer to the partitions. */
  static List<LogName> listRemovableLogs(byte[] assignment) {
    ConsumerProtocolAssignment decoded = decodeAssignment(assignment);
    if (decoded.userData() != null && decoded.userData().hasRemaining()) {
      return List.of();
    }
    return listLogs(decoded);
  }

  /** Returns whether {@code subscription} owns a partition that {@code assignment} lacks. */
  static boolean hasRevokedLogs(byte[] subscription, byte[] assignment) {
    Set<LogName> assignedLogs = Set.copyOf(listLogs(decodeAssignment(assignment)));
    return decodeSubscription(subscription, /* maxVersion= */ 1).ownedPartitions().stream()
        .flatMap(
            topic -> topic.partitions().stream().map(index -> new LogName(topic.topic(), index)))
        .anyMatch(log -> !assignedLogs.contains(log));
  }

  private static List<LogName> listLogs(ConsumerProtocolAssignment assignment) {
    return assignment.assignedPartitions().stream()
        .flatMap(
            topic -> topic.partitions().stream().map(index -> new LogName(topic.topic(), index)))
        .toList();
  }

  static byte[] removeLogs(byte[] assignment, Set<LogName> logs) {
    ConsumerProtocolAssignment decoded = decodeAssignment(assignment);
    for (ConsumerProtocolAssignment.TopicPartition topic : decoded.assignedPartitions()) {
      topic.partitions().removeIf(index -> logs.contains(new LogName(topic.topic(), index)));
    }
    decoded.assignedPartitions().removeIf(topic -> topic.partitions().isEmpty());
    return MessageUtil.toVersionPrefixedBytes((short) 0, decoded);
  }

  private static ConsumerProtocolAssignment decodeAssignment(byte[] assignment) {
    try {
      var input = new BoundedReader(ByteBuffer.wrap(assignment));
      input.readShort(); // Every version starts with the fields of version 0.
      return new ConsumerProtocolAssignment(input, (short) 0);
    } catch (RuntimeException _) {
      return new ConsumerProtocolAssignment();
    }
  }

  /** Returns no topics for the metadata of another protocol. */
  static Set<String> listSubscribedTopics(byte[] subscription) {
    return Set.copyOf(decodeSubscription(subscription, /* maxVersion= */ 0).topics());
  }

  private static ConsumerProtocolSubscription decodeSubscription(
      byte[] subscription, int maxVersion) {
    try {
      var input = new BoundedReader(ByteBuffer.wrap(subscription));
      // Each version only appends fields. Version 1 adds the owned partitions.
      var version = (short) Math.clamp(input.readShort(), 0, maxVersion);
      return new ConsumerProtocolSubscription(input, version);
    } catch (RuntimeException _) {
      return new ConsumerProtocolSubscription();
    }
  }
}
