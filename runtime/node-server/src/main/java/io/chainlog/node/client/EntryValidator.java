package io.chainlog.node.client;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.transport.security.Permissions;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** The checks of one connection's well-formed entries that need no replica state. */
final class EntryValidator {
  private final ClientChannel client;
  private final Permissions permissions;
  private final int maxPayloadBytes;

  /** The last client id that passed. A device has one, so it is decoded and matched once. */
  private byte[] acceptedClientId = {};

  EntryValidator(ClientChannel client, Permissions permissions, int maxPayloadBytes) {
    this.client = client;
    this.permissions = permissions;
    this.maxPayloadBytes = maxPayloadBytes;
  }

  /** Returns whether the entry at {@code index} may go to the core. If not, it is refused. */
  boolean admitEntry(int correlationId, byte[] buffer, int index) {
    int payloadBytes = EntryFormat.getPayloadLength(buffer, index);
    if (payloadBytes > maxPayloadBytes) {
      client.refuseRequest(
          correlationId,
          ErrorCode.PAYLOAD_TOO_LARGE,
          "payloadBytes=%d exceeds maxPayloadBytes=%d".formatted(payloadBytes, maxPayloadBytes));
      return false;
    }
    if (!EntryFormat.hasValidChecksum(buffer, index)) {
      client.refuseRequest(
          correlationId,
          ErrorCode.CHECKSUM_MISMATCH,
          "payload does not match its CRC32C, requestId="
              + EntryFormat.getRequestId(buffer, index));
      return false;
    }
    int idIndex = index + EntryFormat.HEADER_BYTES;
    int idLimit = EntryFormat.getPayloadIndex(buffer, index);
    return Arrays.equals(buffer, idIndex, idLimit, acceptedClientId, 0, acceptedClientId.length)
        || admitClientId(correlationId, Arrays.copyOfRange(buffer, idIndex, idLimit));
  }

  private boolean admitClientId(int correlationId, byte[] clientId) {
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(clientId), StandardCharsets.UTF_8)) {
      client.refuseRequest(correlationId, ErrorCode.INVALID_ARGUMENT, "client id is not UTF-8");
      return false;
    }
    String text = new String(clientId, StandardCharsets.UTF_8);
    if (!permissions.coversClientId(text)) {
      client.refuseRequest(
          correlationId,
          ErrorCode.PERMISSION_DENIED,
          "credential does not allow appends with clientId=" + text);
      return false;
    }
    acceptedClientId = clientId;
    return true;
  }
}
