package io.chainlog.kafka.group;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a listing keeps of a {@link GroupSnapshot}. Its size is bounded.
 *
 * @param storedBytes the size of the encoded snapshot
 */
record GroupSummary(String groupId, String protocolType, boolean hasMembers, int storedBytes) {
  static final int MAX_GROUP_ID_LENGTH = 1024;
  static final int MAX_PROTOCOL_TYPE_LENGTH = 255;

  private static final Logger LOGGER = LoggerFactory.getLogger(GroupSummary.class);

  static GroupSummary createEmpty(String groupId) {
    return new GroupSummary(groupId, "", false, 0);
  }

  /** Native clients can write any bytes to a register, which must not fail a listing. */
  static GroupSummary decodeSummary(String checkpointName, byte[] json) {
    try {
      GroupSnapshot snapshot = GroupSnapshot.decodeSnapshot(json);
      if (snapshot.groupId().length() > MAX_GROUP_ID_LENGTH
          || snapshot.protocolType().length() > MAX_PROTOCOL_TYPE_LENGTH) {
        throw new IllegalArgumentException("groupId or protocolType is too long");
      }
      return new GroupSummary(
          snapshot.groupId(), snapshot.protocolType(), !snapshot.members().isEmpty(), json.length);
    } catch (RuntimeException _) {
      LOGGER.warn("The stored membership of group {} is malformed", checkpointName);
      return createEmpty(checkpointName);
    }
  }

  long estimateBytes() {
    return (long) groupId.length() + protocolType.length();
  }
}
