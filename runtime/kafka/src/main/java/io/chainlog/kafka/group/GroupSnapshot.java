package io.chainlog.kafka.group;

import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/**
 * The stored form of a group after a completed rebalance.
 *
 * @param writerId random for each load of the group, so that a former coordinator sees a takeover
 */
record GroupSnapshot(
    String groupId,
    long writerId,
    int generation,
    String protocolType,
    String protocolName,
    String leaderId,
    List<Member> members) {
  @SuppressWarnings("ArrayRecordComponent")
  record Member(
      String memberId,
      GroupMember.Identity identity,
      int sessionTimeoutMs,
      int rebalanceTimeoutMs,
      byte[] metadata,
      byte[] assignment,
      Map<String, Long> topicIds) {}

  static GroupSnapshot createEmpty(String groupId) {
    return new GroupSnapshot(groupId, 0, 0, "", "", "", List.of());
  }

  static GroupSnapshot decodeSnapshot(byte[] json) {
    return JsonMapper.shared().readValue(json, GroupSnapshot.class);
  }

  byte[] encodeSnapshot(long newWriterId) {
    return JsonMapper.shared()
        .writeValueAsBytes(
            new GroupSnapshot(
                groupId, newWriterId, generation, protocolType, protocolName, leaderId, members));
  }
}
