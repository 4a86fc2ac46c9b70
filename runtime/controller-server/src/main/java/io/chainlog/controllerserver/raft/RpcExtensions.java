package io.chainlog.controllerserver.raft;

import io.chainlog.controllerserver.filter.PeerStatus;
import java.util.List;
import java.util.Optional;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.Message;
import org.apache.ratis.thirdparty.com.google.protobuf.UnknownFieldSet;
import tools.jackson.databind.json.JsonMapper;

/**
 * Protobuf fields that controllers add to the messages of Ratis, which ignores them. Every request
 * carries the sender's group id and incarnation. A status query and its reply are JSON on a vote
 * request and its reply, so they use the connections, and the TLS, that an election will need.
 */
final class RpcExtensions {
  private static final int GROUP_ID_FIELD = 1000;
  private static final int STATUS_FIELD = 1001;
  private static final int INCARNATION_FIELD = 1002;
  private static final int COPIED_FIELD = 1003;
  private static final JsonMapper MAPPER = new JsonMapper();

  /**
   * A request for the receiver's {@link PeerStatus}.
   *
   * @param catchingUp whether the sender may have lost entries that it acknowledged
   * @param fenceTerm a receiver that follows no leader first advances its term to this one
   */
  record StatusQuery(PeerStatus sender, boolean catchingUp, long fenceTerm) {}

  private RpcExtensions() {}

  static RaftRpcRequestProto addGroupId(RaftRpcRequestProto header, long groupId) {
    return header.toBuilder().setUnknownFields(encodeLongField(GROUP_ID_FIELD, groupId)).build();
  }

  static long getGroupId(RaftRpcRequestProto header) {
    return getLongField(header, GROUP_ID_FIELD);
  }

  static UnknownFieldSet encodeIncarnation(long incarnation) {
    return encodeLongField(INCARNATION_FIELD, incarnation);
  }

  /** Returns the incarnation in a request's header or a status reply. Release 1.0.0 sends 0. */
  static long getIncarnation(Message message) {
    return getLongField(message, INCARNATION_FIELD);
  }

  static UnknownFieldSet encodeCopied(boolean isDirectoryCopied) {
    return encodeLongField(COPIED_FIELD, isDirectoryCopied ? 1 : 0);
  }

  /** Returns whether a request's header, or a vote or status reply, is from a copied directory. */
  static boolean isFromCopy(Message message) {
    return getLongField(message, COPIED_FIELD) != 0;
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
    ByteString json = ByteString.copyFrom(MAPPER.writeValueAsBytes(value));
    var field = UnknownFieldSet.Field.newBuilder().addLengthDelimited(json).build();
    return UnknownFieldSet.newBuilder().addField(STATUS_FIELD, field).build();
  }

  static <T> Optional<T> decodeStatus(Message message, Class<T> type) {
    return message.getUnknownFields().getField(STATUS_FIELD).getLengthDelimitedList().stream()
        .findFirst()
        .map(json -> MAPPER.readValue(json.toByteArray(), type));
  }
}
