package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.PeerStatus;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.json.JsonMapper;

/**
 * Protobuf fields that controllers add to the messages of Ratis, which ignores them. Every request
 * carries the sender's group id and incarnation. A status query and its reply are JSON on a vote
 * request and its reply, so they use the connections, and the TLS, that an election will need.
 */
final class RpcExtensions {
  private static final long PROTOCOL_VERSION = 3;

  /** Earlier releases read the group id from this field, and so refuse the request. */
  private static final int VERSION_FIELD = 1000;

  private static final int INCARNATION_FIELD = 1002;
  private static final int GROUP_ID_FIELD = 1004;
  private static final int STATUS_FIELD = 1005;
  private static final int CURRENT_FIELD = 1006;
  private static final int HISTORY_FIELD = 1007;
  private static final int CLUSTER_TIME_FIELD = 1008;
  private static final int SITE_FIELD = 1009;

  /** A peer that omits {@link PeerStatus#current} is not current. */
  private static final JsonMapper MAPPER =
      JsonMapper.builder().disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES).build();

  /**
   * A request for the receiver's {@link PeerStatus}.
   *
   * @param catchingUp whether the sender may have lost entries that it acknowledged
   * @param fenceTerm a receiver that follows no leader first advances its term to this one
   */
  record StatusQuery(PeerStatus sender, boolean catchingUp, long fenceTerm) {}

  private RpcExtensions() {}

  static RaftRpcRequestProto addGroupId(RaftRpcRequestProto header, long groupId) {
    return header.toBuilder()
        .setUnknownFields(encodeLongField(VERSION_FIELD, PROTOCOL_VERSION))
        .mergeUnknownFields(encodeLongField(GROUP_ID_FIELD, groupId))
        .build();
  }

  static boolean hasSameVersion(RaftRpcRequestProto header) {
    return getLongField(header, VERSION_FIELD) == PROTOCOL_VERSION;
  }

  static UnknownFieldSet encodeCurrent(boolean isCurrent) {
    return encodeLongField(CURRENT_FIELD, isCurrent ? 1 : 0);
  }

  /** See {@link LocalVoter#isCurrent}. */
  static boolean isFromCurrentVoter(Message reply) {
    return getLongField(reply, CURRENT_FIELD) != 0;
  }

  static UnknownFieldSet encodeHistory(CommitHistory history) {
    return encodeBytesField(HISTORY_FIELD, history.encodeHistory());
  }

  /** Returns the encoded {@link CommitHistory} of a status reply. */
  static ByteBuffer getHistory(Message reply) {
    return ByteString.copyFrom(
            reply.getUnknownFields().getField(HISTORY_FIELD).getLengthDelimitedList())
        .asReadOnlyByteBuffer();
  }

  static UnknownFieldSet encodeSite(String site) {
    return encodeBytesField(SITE_FIELD, site.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the site label in a status reply, or an empty string. */
  static String getSite(Message reply) {
    return ByteString.copyFrom(
            reply.getUnknownFields().getField(SITE_FIELD).getLengthDelimitedList())
        .toStringUtf8();
  }

  static long getGroupId(RaftRpcRequestProto header) {
    return getLongField(header, GROUP_ID_FIELD);
  }

  static UnknownFieldSet encodeIncarnation(long incarnation) {
    return encodeLongField(INCARNATION_FIELD, incarnation);
  }

  /** Returns the incarnation in a request's header or a status reply, or 0. */
  static long getIncarnation(Message message) {
    return getLongField(message, INCARNATION_FIELD);
  }

  static UnknownFieldSet encodeClusterTime(OptionalLong timeMs) {
    return encodeLongField(CLUSTER_TIME_FIELD, timeMs.orElse(0));
  }

  static OptionalLong findClusterTimeMs(RaftRpcRequestProto header) {
    long timeMs = getLongField(header, CLUSTER_TIME_FIELD);
    return timeMs == 0 ? OptionalLong.empty() : OptionalLong.of(timeMs);
  }

  private static UnknownFieldSet encodeLongField(int fieldNumber, long value) {
    var field = UnknownFieldSet.Field.newBuilder().addFixed64(value).build();
    return UnknownFieldSet.newBuilder().addField(fieldNumber, field).build();
  }

  private static long getLongField(Message message, int fieldNumber) {
    List<Long> values = message.getUnknownFields().getField(fieldNumber).getFixed64List();
    return values.isEmpty() ? 0 : values.getFirst();
  }

  /** Encodes a {@link StatusQuery} or a {@link PeerStatus}. */
  static UnknownFieldSet encodeStatus(Object value) {
    return encodeBytesField(STATUS_FIELD, MAPPER.writeValueAsBytes(value));
  }

  private static UnknownFieldSet encodeBytesField(int fieldNumber, byte[] value) {
    var field =
        UnknownFieldSet.Field.newBuilder().addLengthDelimited(ByteString.copyFrom(value)).build();
    return UnknownFieldSet.newBuilder().addField(fieldNumber, field).build();
  }

  static <T> Optional<T> decodeStatus(Message message, Class<T> type) {
    return message.getUnknownFields().getField(STATUS_FIELD).getLengthDelimitedList().stream()
        .findFirst()
        .map(json -> MAPPER.readValue(json.toByteArray(), type));
  }
}
