package io.chainlog.node.client;

import io.chainlog.protocol.EntryFormat;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.transport.security.Permissions;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The checks of one connection's well-formed entries that need no replica state. */
final class EntryValidator {
  private final Permissions permissions;

  /** The last client id that passed. A device has one, so it is decoded and matched once. */
  private byte[] acceptedClientId = {};

  EntryValidator(Permissions permissions) {
    this.permissions = permissions;
  }

  Response.@Nullable Refused findRefusal(Request.AppendGroup group) {
    byte[] entries = group.entries();
    Response.Refused refusal = null;
    for (int index = 0;
        index < entries.length && refusal == null;
        index += EntryFormat.getEntryLength(entries, index)) {
      refusal = findRefusal(group.correlationId(), entries, index);
    }
    return refusal;
  }

  /** Returns the refusal of the entry at {@code index}, or null if it is valid. */
  Response.@Nullable Refused findRefusal(int correlationId, byte[] buffer, int index) {
    if (!EntryFormat.hasValidChecksum(buffer, index)) {
      return new Response.Refused(
          correlationId,
          ErrorCode.CHECKSUM_MISMATCH,
          "payload does not match its CRC32C, requestId=" + EntryFormat.getRequestId(buffer, index),
          null);
    }
    int idIndex = index + EntryFormat.HEADER_BYTES;
    int idLimit = EntryFormat.getPayloadIndex(buffer, index);
    if (Arrays.equals(buffer, idIndex, idLimit, acceptedClientId, 0, acceptedClientId.length)) {
      return null;
    }
    byte[] clientId = Arrays.copyOfRange(buffer, idIndex, idLimit);
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(clientId), StandardCharsets.UTF_8)) {
      return new Response.Refused(
          correlationId, ErrorCode.INVALID_ARGUMENT, "client id is not UTF-8", null);
    }
    String text = new String(clientId, StandardCharsets.UTF_8);
    if (!permissions.coversClientId(text)) {
      return new Response.Refused(
          correlationId,
          ErrorCode.PERMISSION_DENIED,
          "credential does not allow appends with clientId=" + text,
          null);
    }
    acceptedClientId = clientId;
    return null;
  }
}
