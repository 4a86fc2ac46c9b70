package io.chainlog.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * One entry, with the same bytes in an append request, on disk and in a read response. Every
 * accessor takes the array and the index of the entry's first byte.
 *
 * <pre>
 *  0  i32 payload length
 *  4  u32 CRC32C of the payload, computed by the client
 *  8  i64 request id, non-negative
 * 16  u8  client id length, 1 to 255
 * 17  client id (UTF-8), then the payload
 * </pre>
 */
public final class EntryFormat {
  public static final int HEADER_BYTES = 17;
  public static final int MAX_CLIENT_ID_BYTES = 255;

  /** The highest payload limit that a node can be configured with. */
  public static final int MAX_PAYLOAD_BYTES = 8 << 20;

  private EntryFormat() {}

  public static byte[] encodeEntry(byte[] clientId, long requestId, byte[] payload) {
    var entry = new byte[HEADER_BYTES + clientId.length + payload.length];
    BigEndian.putInt(entry, 0, payload.length);
    BigEndian.putInt(entry, 4, BigEndian.computeCrc32c(payload, 0, payload.length));
    BigEndian.putLong(entry, 8, requestId);
    entry[16] = (byte) clientId.length;
    System.arraycopy(clientId, 0, entry, HEADER_BYTES, clientId.length);
    System.arraycopy(payload, 0, entry, HEADER_BYTES + clientId.length, payload.length);
    return entry;
  }

  public static int getPayloadLength(byte[] buffer, int index) {
    return BigEndian.getInt(buffer, index);
  }

  public static long getRequestId(byte[] buffer, int index) {
    return BigEndian.getLong(buffer, index + 8);
  }

  public static void setRequestId(byte[] buffer, int index, long requestId) {
    BigEndian.putLong(buffer, index + 8, requestId);
  }

  public static int getClientIdLength(byte[] buffer, int index) {
    return buffer[index + 16] & 0xff;
  }

  public static String getClientId(byte[] buffer, int index) {
    return new String(
        buffer, index + HEADER_BYTES, getClientIdLength(buffer, index), StandardCharsets.UTF_8);
  }

  public static int getPayloadIndex(byte[] buffer, int index) {
    return index + HEADER_BYTES + getClientIdLength(buffer, index);
  }

  public static int getEntryLength(byte[] buffer, int index) {
    return HEADER_BYTES + getClientIdLength(buffer, index) + getPayloadLength(buffer, index);
  }

  /** Returns whether a whole entry with fields in range lies in {@code [index, limit)}. */
  public static boolean isWellFormed(byte[] buffer, int index, int limit) {
    return limit - index >= HEADER_BYTES
        && getClientIdLength(buffer, index) > 0
        && getRequestId(buffer, index) >= 0
        && getPayloadLength(buffer, index) >= 0
        && getPayloadLength(buffer, index) <= limit - getPayloadIndex(buffer, index);
  }

  public static boolean hasValidChecksum(byte[] buffer, int index) {
    return BigEndian.getInt(buffer, index + 4)
        == BigEndian.computeCrc32c(
            buffer, getPayloadIndex(buffer, index), getPayloadLength(buffer, index));
  }

  public static boolean hasSameClientId(byte[] left, int leftIndex, byte[] right, int rightIndex) {
    return Arrays.equals(
        left,
        leftIndex + HEADER_BYTES,
        getPayloadIndex(left, leftIndex),
        right,
        rightIndex + HEADER_BYTES,
        getPayloadIndex(right, rightIndex));
  }

  /** Returns whether two entries have the same client id, request id and payload. */
  public static boolean isSameEntry(byte[] left, int leftIndex, byte[] right, int rightIndex) {
    return Arrays.equals(
        left,
        leftIndex,
        leftIndex + getEntryLength(left, leftIndex),
        right,
        rightIndex,
        rightIndex + getEntryLength(right, rightIndex));
  }
}
