package io.chainlog.client.queue;

import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One record of a queue segment. Its position, the segment's base plus its byte index, is also its
 * request id, and being stored in the record lets a reader find the next record after damage.
 *
 * <pre>
 *  0  u32 CRC32C of all later bytes
 *  4  i64 position
 * 12  i32 byte count of the record
 * 16  u8  0 for a log index, 1 for a key hash
 * 17  i64 the log index or key hash
 * 25  u8  topic length
 * 26  topic (UTF-8), then the payload
 * </pre>
 */
@SuppressWarnings("ArrayRecordComponent")
record QueuedEvent(long position, long endPosition, Destination destination, byte[] payload) {
  private static final int POSITION_INDEX = 4;
  private static final int BYTE_COUNT_INDEX = 12;
  private static final int HEADER_BYTES = 26;
  private static final int MAX_TOPIC_BYTES = 255;

  static byte[] encodeEvent(long position, Destination destination, byte[] payload) {
    byte[] topic = destination.topic().getBytes(StandardCharsets.UTF_8);
    if (topic.length > MAX_TOPIC_BYTES) {
      throw new IllegalArgumentException(
          "topic=%s exceeds %d bytes".formatted(destination.topic(), MAX_TOPIC_BYTES));
    }
    ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + topic.length + payload.length);
    record.putInt(0).putLong(position).putInt(record.capacity());
    if (destination instanceof Destination.Key key) {
      record.put((byte) 1).putLong(key.keyHash());
    } else {
      record.put((byte) 0).putLong(((LogName) destination).index());
    }
    record.put((byte) topic.length).put(topic).put(payload);
    return record.putInt(0, computeChecksum(record)).array();
  }

  /** Returns the record at the start of {@code bytes}, or null unless it is valid there. */
  static @Nullable QueuedEvent decodeEvent(ByteBuffer bytes, long position) {
    if (bytes.limit() < HEADER_BYTES || bytes.getLong(POSITION_INDEX) != position) {
      return null;
    }
    int byteCount = bytes.getInt(BYTE_COUNT_INDEX);
    int topicLength = Byte.toUnsignedInt(bytes.get(HEADER_BYTES - 1));
    if (byteCount < HEADER_BYTES + topicLength || byteCount > bytes.limit()) {
      return null;
    }
    ByteBuffer record = bytes.slice(0, byteCount);
    if (record.getInt(0) != computeChecksum(record)) {
      return null;
    }
    record.position(BYTE_COUNT_INDEX + Integer.BYTES);
    boolean isKey = record.get() == 1;
    long selector = record.getLong();
    var topicBytes = new byte[topicLength];
    record.position(HEADER_BYTES).get(topicBytes);
    var payload = new byte[record.remaining()];
    record.get(payload);
    var topic = new String(topicBytes, StandardCharsets.UTF_8);
    return new QueuedEvent(
        position,
        position + byteCount,
        isKey ? new Destination.Key(topic, selector) : new LogName(topic, (int) selector),
        payload);
  }

  private static int computeChecksum(ByteBuffer record) {
    var checksum = new CRC32C();
    checksum.update(record.slice(POSITION_INDEX, record.limit() - POSITION_INDEX));
    return (int) checksum.getValue();
  }
}
