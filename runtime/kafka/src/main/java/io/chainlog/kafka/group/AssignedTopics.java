package io.chainlog.kafka.group;

import io.chainlog.kafka.server.BoundedReader;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.ConsumerProtocolAssignment;
import org.apache.kafka.common.message.ConsumerProtocolSubscription;

/**
 * Reads the topic names in a consumer's assignment and subscription, which are otherwise opaque.
 */
final class AssignedTopics {
  private AssignedTopics() {}

  /** Returns none for an empty assignment, or one of another protocol. */
  static List<String> listTopics(byte[] assignment) {
    try {
      var input = new BoundedReader(ByteBuffer.wrap(assignment));
      input.readShort(); // Every version starts with the fields of version 0.
      return new ConsumerProtocolAssignment(input, (short) 0)
          .assignedPartitions().stream()
              .map(ConsumerProtocolAssignment.TopicPartition::topic)
              .toList();
    } catch (RuntimeException _) {
      return List.of();
    }
  }

  /** Returns no topics for the metadata of another protocol. */
  static Set<String> listSubscribedTopics(byte[] metadata) {
    try {
      var input = new BoundedReader(ByteBuffer.wrap(metadata));
      input.readShort();
      return Set.copyOf(new ConsumerProtocolSubscription(input, (short) 0).topics());
    } catch (RuntimeException _) {
      return Set.of();
    }
  }
}
