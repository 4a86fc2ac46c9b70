package io.chainlog.kafka.group;

import io.chainlog.client.LogName;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import tools.jackson.databind.json.JsonMapper;

/**
 * The stored form of a group after a completed rebalance.
 *
 * @param writerId random for each load of the group, so that a former coordinator sees a takeover
 * @param firstTopicIds see {@link ConsumedTopics}
 * @param withheldLogs see {@link ConsumerGroup#withholdLogs}
 */
record GroupSnapshot(
    String groupId,
    long writerId,
    int generation,
    String protocolType,
    String protocolName,
    String leaderId,
    List<Member> members,
    Map<String, Long> firstTopicIds,
    List<LogName> withheldLogs) {
  GroupSnapshot {
    Stream.of(groupId, protocolType, protocolName, leaderId, members)
        .forEach(Objects::requireNonNull);
    // Earlier releases stored neither these fields nor protocolNames.
    firstTopicIds = Objects.requireNonNullElse(firstTopicIds, Map.of());
    withheldLogs = withheldLogs == null ? List.of() : List.copyOf(withheldLogs);
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Member(
      String memberId,
      GroupMember.Identity identity,
      int sessionTimeoutMs,
      int rebalanceTimeoutMs,
      byte[] metadata,
      byte[] assignment,
      Map<String, Long> topicIds,
      List<String> protocolNames) {
    Member {
      protocolNames = Objects.requireNonNullElse(protocolNames, List.of());
    }
  }

  static GroupSnapshot createEmpty(String groupId) {
    return new GroupSnapshot(groupId, 0, 0, "", "", "", List.of(), Map.of(), List.of());
  }

  /** Returns what still fences a former coordinator. The members join again at the next one. */
  GroupSnapshot removeMembers() {
    return new GroupSnapshot(
        groupId, writerId, generation, protocolType, "", "", List.of(), firstTopicIds, List.of());
  }

  static GroupSnapshot decodeSnapshot(byte[] json) {
    return Objects.requireNonNull(JsonMapper.shared().readValue(json, GroupSnapshot.class));
  }

  byte[] encodeSnapshot(long newWriterId) {
    return JsonMapper.shared()
        .writeValueAsBytes(
            new GroupSnapshot(
                groupId,
                newWriterId,
                generation,
                protocolType,
                protocolName,
                leaderId,
                members,
                firstTopicIds,
                withheldLogs));
  }
}
