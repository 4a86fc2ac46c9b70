package io.chainlog.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/**
 * One entry, with the same bytes in an append request, on disk and in a read response. Every
 * accessor takes the array and the index of the entry's first byte.
 *
 * <pre>
 *  0  u8  flags: 1 if an extension follows the payload, else 0
 *  1  u24 payload length
 *  4  u32 CRC32C of the payload, computed by the client
 *  8  i64 request id, non-negative
 * 16  u8  client id length, 1 to 255
 * 17  client id (UTF-8), the payload, then the extension if any; see {@link ExtensionFormat}
 * </pre>
 */
public final class EntryFormat {
  public static final int HEADER_BYTES = 17;
  public static final int MAX_CLIENT_ID_BYTES = 255;

  /** The highest payload limit that a node can be configured with. */
  public static final int MAX_PAYLOAD_BYTES = 8 << 20;

  public static final int MAX_EXTENSION_BYTES =
      ExtensionFormat.HEADER_BYTES + ExtensionFormat.MAX_FIELD_BYTES;

  private static final byte EXTENSION_FLAG = 1;
  private static final int PAYLOAD_LENGTH_MASK = 0xffffff;

  private EntryFormat() {}

  public static byte[] encodeEntry(byte[] clientId, long requestId, byte[] payload) {
    return encodeEntry(clientId, requestId, payload, EntryExtension.EMPTY);
  }

  /**
   * Encodes an entry, which has no extension if {@code extension} has no fields.
   *
   * @throws IllegalArgumentException if {@code payload} or {@code extension} exceeds its length
   *     field
   */
  public static byte[] encodeEntry(
      byte[] clientId, long requestId, byte[] payload, EntryExtension extension) {
    if (payload.length > PAYLOAD_LENGTH_MASK) {
      throw new IllegalArgumentException(
          "payloadBytes=%d exceeds %d".formatted(payload.length, PAYLOAD_LENGTH_MASK));
    }
    int extensionIndex = HEADER_BYTES + clientId.length + payload.length;
    var entry = new byte[extensionIndex + ExtensionFormat.computeLength(extension)];
    BigEndian.putInt(entry, 0, payload.length);
    if (entry.length > extensionIndex) {
      entry[0] = EXTENSION_FLAG;
      ExtensionFormat.encodeExtension(extension, entry, extensionIndex);
    }
    BigEndian.putInt(entry, 4, BigEndian.computeCrc32c(payload, 0, payload.length));
    BigEndian.putLong(entry, 8, requestId);
    entry[16] = (byte) clientId.length;
    System.arraycopy(clientId, 0, entry, HEADER_BYTES, clientId.length);
    System.arraycopy(payload, 0, entry, HEADER_BYTES + clientId.length, payload.length);
    return entry;
  }

  public static int getPayloadLength(byte[] buffer, int index) {
    return BigEndian.getInt(buffer, index) & PAYLOAD_LENGTH_MASK;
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
    int payloadLimit = getPayloadLimit(buffer, index);
    return payloadLimit
        - index
        + (hasExtension(buffer, index) ? ExtensionFormat.getLength(buffer, payloadLimit) : 0);
  }

  /** Returns the index after the payload's last byte. */
  public static int getPayloadLimit(byte[] buffer, int index) {
    return getPayloadIndex(buffer, index) + getPayloadLength(buffer, index);
  }

  public static boolean hasExtension(byte[] buffer, int index) {
    return buffer[index] == EXTENSION_FLAG;
  }

  public static EntryExtension decodeExtension(byte[] buffer, int index) {
    return hasExtension(buffer, index)
        ? ExtensionFormat.decodeExtension(buffer, getPayloadLimit(buffer, index))
        : EntryExtension.EMPTY;
  }

  /** Returns {@link EntryExtension#producerId} without an allocation. */
  public static long getProducerId(byte[] buffer, int index) {
    return getLongField(buffer, index, ExtensionFormat.PRODUCER_ID);
  }

  /** Returns {@link EntryExtension#producerTimestampMs} without an allocation. */
  public static long getProducerTimestampMs(byte[] buffer, int index) {
    return hasExtension(buffer, index)
        ? ExtensionFormat.getProducerTimestampMs(buffer, getPayloadLimit(buffer, index))
        : EntryExtension.NO_TIMESTAMP;
  }

  /** Returns a copy of {@code entry} with a request id that {@code producerId} has chosen. */
  public static byte[] copyWithAutomaticId(byte[] entry, long requestId, long producerId) {
    EntryExtension extension = decodeExtension(entry, 0).withProducerId(producerId);
    int extensionIndex = getPayloadLimit(entry, 0);
    byte[] copy = Arrays.copyOf(entry, extensionIndex + ExtensionFormat.computeLength(extension));
    copy[0] = EXTENSION_FLAG;
    setRequestId(copy, 0, requestId);
    ExtensionFormat.encodeExtension(extension, copy, extensionIndex);
    return copy;
  }

  /** Returns whether a whole entry with fields in range lies in {@code [index, limit)}. */
  public static boolean isWellFormed(byte[] buffer, int index, int limit) {
    return limit - index >= HEADER_BYTES
        && getClientIdLength(buffer, index) > 0
        && getRequestId(buffer, index) >= 0
        && getPayloadLength(buffer, index) <= limit - getPayloadIndex(buffer, index)
        && (hasExtension(buffer, index)
            ? ExtensionFormat.isWellFormed(buffer, getPayloadLimit(buffer, index), limit)
            : buffer[index] == 0);
  }

  /** Verifies the payload and the extension. */
  public static boolean hasValidChecksum(byte[] buffer, int index) {
    return BigEndian.getInt(buffer, index + 4)
            == BigEndian.computeCrc32c(
                buffer, getPayloadIndex(buffer, index), getPayloadLength(buffer, index))
        && (!hasExtension(buffer, index)
            || ExtensionFormat.hasValidChecksum(buffer, getPayloadLimit(buffer, index)));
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

  /**
   * Returns whether {@code retry} is another attempt of the append that created {@code stored}.
   * Client id, request id and payload must be equal. Key, headers and the null flag count if both
   * entries have an extension, because an older client may have sent one without. A retry with a
   * producer id matches only that producer's entry; a retry without one is the application's
   * explicit repetition. The producer timestamp never counts, because many producers read their
   * clock again for a retry.
   */
  public static boolean isSameEntry(byte[] stored, int storedIndex, byte[] retry, int retryIndex) {
    int storedLimit = getPayloadLimit(stored, storedIndex);
    int retryLimit = getPayloadLimit(retry, retryIndex);
    if (!Arrays.equals(stored, storedIndex + 1, storedLimit, retry, retryIndex + 1, retryLimit)) {
      return false;
    }
    long producerId = getProducerId(retry, retryIndex);
    if (producerId != 0 && producerId != getProducerId(stored, storedIndex)) {
      return false;
    }
    if (!hasExtension(stored, storedIndex) || !hasExtension(retry, retryIndex)) {
      return true;
    }
    return ExtensionFormat.hasSameContent(stored, storedLimit, retry, retryLimit);
  }

  private static long getLongField(byte[] buffer, int index, int tag) {
    return hasExtension(buffer, index)
        ? ExtensionFormat.getLongField(buffer, getPayloadLimit(buffer, index), tag)
        : 0;
  }
}
