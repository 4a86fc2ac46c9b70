package io.chainlog.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;

/**
 * The encoding of an {@link EntryExtension}. Every accessor takes the array and the index of the
 * extension's first byte.
 *
 * <pre>
 * 0  u16 byte count of the fields
 * 2  u32 CRC32C of the fields, computed by the client
 * 6  fields in ascending order of tag, each: u8 tag, u16 value length, value
 * </pre>
 *
 * Only headers repeat a tag. Fields with unknown tags are stored and forwarded, and are otherwise
 * ignored.
 */
final class ExtensionFormat {
  static final int HEADER_BYTES = 6;
  static final int MAX_FIELD_BYTES = 0xffff;

  /** Leaves space for the fields that the client library adds later. */
  private static final int MAX_KEY_AND_HEADER_BYTES = 64_000;

  static final int KEY = 1;

  /** The value is: u8 1 if the header has a value or else 0, u16 name length, name, value. */
  static final int HEADER = 2;

  static final int NULL_VALUE = 3;
  static final int PRODUCER_ID = 4;

  /**
   * A head of cluster version 3 stores any value with this tag, so an invalid one is ignored
   * instead of making its batch malformed.
   */
  private static final int PRODUCER_TIMESTAMP = 5;

  private static final int FIELD_PREFIX_BYTES = 3;
  private static final int NAME_PREFIX_BYTES = 3;

  private ExtensionFormat() {}

  /**
   * Returns the encoded size of {@code extension}, which is 0 if it has no fields.
   *
   * @throws IllegalArgumentException if key and headers exceed their limit
   */
  static int computeLength(EntryExtension extension) {
    long fieldBytes =
        extension.key() == null ? 0 : FIELD_PREFIX_BYTES + (long) extension.key().length;
    for (Header header : extension.headers()) {
      fieldBytes += FIELD_PREFIX_BYTES + NAME_PREFIX_BYTES + header.name().getBytes(UTF_8).length;
      fieldBytes += header.value() == null ? 0 : header.value().length;
    }
    if (fieldBytes > MAX_KEY_AND_HEADER_BYTES) {
      throw new IllegalArgumentException(
          "key and headers have encodedBytes=%d, expected at most %d"
              .formatted(fieldBytes, MAX_KEY_AND_HEADER_BYTES));
    }
    fieldBytes += extension.hasNullValue() ? FIELD_PREFIX_BYTES : 0;
    fieldBytes += extension.producerId() != 0 ? FIELD_PREFIX_BYTES + Long.BYTES : 0;
    fieldBytes += extension.hasProducerTimestamp() ? FIELD_PREFIX_BYTES + Long.BYTES : 0;
    return fieldBytes == 0 ? 0 : HEADER_BYTES + (int) fieldBytes;
  }

  /** Writes {@link #computeLength} bytes, which must not be 0. */
  static void encodeExtension(EntryExtension extension, byte[] buffer, int index) {
    ByteBuffer output = ByteBuffer.wrap(buffer).position(index + HEADER_BYTES);
    if (extension.key() != null) {
      beginField(output, KEY, extension.key().length).put(extension.key());
    }
    for (Header header : extension.headers()) {
      byte[] name = header.name().getBytes(UTF_8);
      byte[] value = header.value() == null ? new byte[0] : header.value();
      beginField(output, HEADER, NAME_PREFIX_BYTES + name.length + value.length)
          .put((byte) (header.value() == null ? 0 : 1))
          .putShort((short) name.length)
          .put(name)
          .put(value);
    }
    if (extension.hasNullValue()) {
      beginField(output, NULL_VALUE, 0);
    }
    if (extension.producerId() != 0) {
      beginField(output, PRODUCER_ID, Long.BYTES).putLong(extension.producerId());
    }
    if (extension.hasProducerTimestamp()) {
      beginField(output, PRODUCER_TIMESTAMP, Long.BYTES).putLong(extension.producerTimestampMs());
    }
    output.putShort(index, (short) (output.position() - index - HEADER_BYTES));
    BigEndian.putInt(buffer, index + 2, computeChecksum(buffer, index));
  }

  static EntryExtension decodeExtension(byte[] buffer, int index) {
    byte[] key = null;
    var headers = new ArrayList<Header>();
    int limit = index + getLength(buffer, index);
    for (int field = index + HEADER_BYTES; field < limit; field = getFieldLimit(buffer, field)) {
      int valueIndex = field + FIELD_PREFIX_BYTES;
      if (getTag(buffer, field) == KEY) {
        key = Arrays.copyOfRange(buffer, valueIndex, getFieldLimit(buffer, field));
      } else if (getTag(buffer, field) == HEADER) {
        headers.add(decodeHeader(buffer, valueIndex, getFieldLimit(buffer, field)));
      }
    }
    return new EntryExtension(
        key,
        headers,
        findField(buffer, index, NULL_VALUE) >= 0,
        getLongField(buffer, index, PRODUCER_ID),
        getProducerTimestampMs(buffer, index));
  }

  static long getProducerTimestampMs(byte[] buffer, int index) {
    int field = findField(buffer, index, PRODUCER_TIMESTAMP);
    return field < 0 || getUnsignedShort(buffer, field + 1) != Long.BYTES
        ? EntryExtension.NO_TIMESTAMP
        : Math.max(
            EntryExtension.NO_TIMESTAMP, BigEndian.getLong(buffer, field + FIELD_PREFIX_BYTES));
  }

  static int getLength(byte[] buffer, int index) {
    return HEADER_BYTES + getUnsignedShort(buffer, index);
  }

  /** Returns whether a whole extension with valid fields lies in {@code [index, limit)}. */
  static boolean isWellFormed(byte[] buffer, int index, int limit) {
    if (limit - index < HEADER_BYTES || limit - index < getLength(buffer, index)) {
      return false;
    }
    int fieldsLimit = index + getLength(buffer, index);
    int previousTag = 0;
    for (int field = index + HEADER_BYTES;
        field < fieldsLimit;
        field = getFieldLimit(buffer, field)) {
      if (fieldsLimit - field < FIELD_PREFIX_BYTES || getFieldLimit(buffer, field) > fieldsLimit) {
        return false;
      }
      int tag = getTag(buffer, field);
      if (tag < previousTag
          || (tag == previousTag && tag != HEADER)
          || !isValidValue(buffer, field)) {
        return false;
      }
      previousTag = tag;
    }
    return true;
  }

  static boolean hasValidChecksum(byte[] buffer, int index) {
    return BigEndian.getInt(buffer, index + 2) == computeChecksum(buffer, index);
  }

  /** Returns the value of the field with {@code tag}, or 0 if there is none. */
  static long getLongField(byte[] buffer, int index, int tag) {
    int field = findField(buffer, index, tag);
    return field < 0 ? 0 : BigEndian.getLong(buffer, field + FIELD_PREFIX_BYTES);
  }

  /** Returns whether two extensions have the same key, headers and null flag. */
  static boolean hasSameContent(byte[] left, int leftIndex, byte[] right, int rightIndex) {
    return Arrays.equals(
        left,
        leftIndex + HEADER_BYTES,
        skipFieldsBelow(left, leftIndex, PRODUCER_ID),
        right,
        rightIndex + HEADER_BYTES,
        skipFieldsBelow(right, rightIndex, PRODUCER_ID));
  }

  /** Returns the index of the first field with {@code tag}, or -1. */
  private static int findField(byte[] buffer, int index, int tag) {
    int field = skipFieldsBelow(buffer, index, tag);
    return field < index + getLength(buffer, index) && getTag(buffer, field) == tag ? field : -1;
  }

  private static int skipFieldsBelow(byte[] buffer, int index, int tag) {
    int limit = index + getLength(buffer, index);
    int field = index + HEADER_BYTES;
    while (field < limit && getTag(buffer, field) < tag) {
      field = getFieldLimit(buffer, field);
    }
    return field;
  }

  private static boolean isValidValue(byte[] buffer, int field) {
    int valueIndex = field + FIELD_PREFIX_BYTES;
    int valueLength = getUnsignedShort(buffer, field + 1);
    return switch (getTag(buffer, field)) {
      case HEADER -> isValidHeader(buffer, valueIndex, valueLength);
      case NULL_VALUE -> valueLength == 0;
      case PRODUCER_ID -> valueLength == Long.BYTES;
      default -> true;
    };
  }

  private static boolean isValidHeader(byte[] buffer, int index, int length) {
    if (length < NAME_PREFIX_BYTES) {
      return false;
    }
    int valueLength = length - NAME_PREFIX_BYTES - getUnsignedShort(buffer, index + 1);
    return buffer[index] == 0 ? valueLength == 0 : (buffer[index] == 1 && valueLength >= 0);
  }

  private static Header decodeHeader(byte[] buffer, int index, int limit) {
    int nameIndex = index + NAME_PREFIX_BYTES;
    int nameLength = getUnsignedShort(buffer, index + 1);
    return new Header(
        new String(buffer, nameIndex, nameLength, UTF_8),
        buffer[index] == 0 ? null : Arrays.copyOfRange(buffer, nameIndex + nameLength, limit));
  }

  private static ByteBuffer beginField(ByteBuffer output, int tag, int valueLength) {
    return output.put((byte) tag).putShort((short) valueLength);
  }

  private static int computeChecksum(byte[] buffer, int index) {
    return BigEndian.computeCrc32c(buffer, index + HEADER_BYTES, getUnsignedShort(buffer, index));
  }

  private static int getTag(byte[] buffer, int field) {
    return buffer[field] & 0xff;
  }

  private static int getFieldLimit(byte[] buffer, int field) {
    return field + FIELD_PREFIX_BYTES + getUnsignedShort(buffer, field + 1);
  }

  private static int getUnsignedShort(byte[] buffer, int index) {
    return (buffer[index] & 0xff) << 8 | (buffer[index + 1] & 0xff);
  }
}
