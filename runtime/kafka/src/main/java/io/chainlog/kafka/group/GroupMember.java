package io.chainlog.kafka.group;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData.JoinGroupRequestProtocol;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** One member of a {@link ConsumerGroup}, with the requests for which it awaits a response. */
final class GroupMember {
  private static final int OVERHEAD_BYTES = 256;

  /**
   * {@code instanceId} is present for a static member, which keeps its assignment across restarts.
   */
  record Identity(@Nullable String instanceId, String clientId, String host) {}

  final String memberId;
  final Identity identity;
  byte[] assignment = {};

  /** The ids of the topics in which the member may have positions, or -1 for a missing topic. */
  Map<String, Long> topicIds = Map.of();

  @Nullable CompletableFuture<JoinGroupResponseData> pendingJoin;
  @Nullable CompletableFuture<SyncGroupResponseData> pendingSync;

  /** The metadata of each supported protocol, in order of preference. */
  private Map<String, ByteBuffer> protocols = Map.of();

  private int sessionTimeoutMs;
  private int rebalanceTimeoutMs;
  private long sessionDeadlineMs;

  GroupMember(String memberId, Identity identity) {
    this.memberId = memberId;
    this.identity = identity;
  }

  static GroupMember restoreMember(GroupSnapshot.Member stored, String protocolName, long nowMs) {
    var member = new GroupMember(stored.memberId(), stored.identity());
    // The member sends the other protocols' metadata again before the next election.
    member.protocols = new LinkedHashMap<>();
    stored.protocolNames().forEach(name -> member.protocols.put(name, ByteBuffer.allocate(0)));
    member.protocols.put(protocolName, ByteBuffer.wrap(stored.metadata()));
    member.assignment = stored.assignment();
    member.topicIds = stored.topicIds();
    member.sessionTimeoutMs = stored.sessionTimeoutMs();
    member.rebalanceTimeoutMs = stored.rebalanceTimeoutMs();
    member.renewSession(nowMs);
    return member;
  }

  GroupSnapshot.Member createSnapshot(String protocolName) {
    return new GroupSnapshot.Member(
        memberId,
        identity,
        sessionTimeoutMs,
        rebalanceTimeoutMs,
        getMetadata(protocolName),
        assignment,
        topicIds,
        List.copyOf(protocols.keySet()));
  }

  /** A member still commits the partitions that {@code newAssignment} revokes. */
  void setAssignment(byte[] newAssignment, ToLongFunction<String> topicIdFinder) {
    topicIds =
        Stream.of(assignment, newAssignment)
            .flatMap(bytes -> AssignedTopics.listTopics(bytes).stream())
            .distinct()
            .collect(Collectors.toMap(name -> name, topicIdFinder::applyAsLong));
    assignment = newAssignment;
  }

  /** Returns whether the name of an assigned topic denotes another topic now. */
  boolean hasReplacedTopic(ToLongFunction<String> topicIdFinder) {
    return topicIds.entrySet().stream()
        .anyMatch(
            topic -> {
              long currentId = topicIdFinder.applyAsLong(topic.getKey());
              return currentId >= 0 && currentId != topic.getValue();
            });
  }

  /**
   * Takes the timeouts and protocols of {@code request}, and returns whether the protocols changed.
   */
  boolean applyJoin(JoinGroupRequestData request, long nowMs) {
    Map<String, ByteBuffer> previousProtocols = protocols;
    protocols = new LinkedHashMap<>();
    for (JoinGroupRequestProtocol protocol : request.protocols()) {
      protocols.put(protocol.name(), ByteBuffer.wrap(protocol.metadata()));
    }
    sessionTimeoutMs = request.sessionTimeoutMs();
    rebalanceTimeoutMs =
        request.rebalanceTimeoutMs() < 0 ? sessionTimeoutMs : request.rebalanceTimeoutMs();
    renewSession(nowMs);
    return !protocols.equals(previousProtocols);
  }

  Set<String> getProtocolNames() {
    return protocols.keySet();
  }

  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
  byte[] getMetadata(String protocolName) {
    ByteBuffer metadata = protocols.get(protocolName);
    return metadata == null ? new byte[0] : metadata.array();
  }

  int getRebalanceTimeoutMs() {
    return rebalanceTimeoutMs;
  }

  long estimateBytes() {
    return OVERHEAD_BYTES
        + memberId.length()
        + assignment.length
        + topicIds.size() * OVERHEAD_BYTES
        + protocols.entrySet().stream()
            .mapToLong(
                protocol ->
                    OVERHEAD_BYTES + protocol.getKey().length() + protocol.getValue().limit())
            .sum();
  }

  void renewSession(long nowMs) {
    sessionDeadlineMs = nowMs + sessionTimeoutMs;
  }

  /** A member that awaits a response cannot send heartbeats. */
  boolean isExpired(long nowMs) {
    return pendingJoin == null && pendingSync == null && nowMs >= sessionDeadlineMs;
  }

  void completeJoin(JoinGroupResponseData response, long nowMs) {
    if (pendingJoin != null) {
      renewSession(nowMs);
      pendingJoin.complete(response.setMemberId(memberId));
      pendingJoin = null;
    }
  }

  void completeSync(Errors error, long nowMs) {
    if (pendingSync != null) {
      renewSession(nowMs);
      pendingSync.complete(
          new SyncGroupResponseData()
              .setErrorCode(error.code())
              .setAssignment(error == Errors.NONE ? assignment : new byte[0]));
      pendingSync = null;
    }
  }

  void failRequests(Errors error, long nowMs) {
    completeJoin(new JoinGroupResponseData().setErrorCode(error.code()), nowMs);
    completeSync(error, nowMs);
  }
}
