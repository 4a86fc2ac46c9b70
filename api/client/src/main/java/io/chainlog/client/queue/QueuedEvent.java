package io.chainlog.client.queue;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.protocol.EntryFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One record of a queue segment. Its position is the segment's base plus the byte index at which it
 * was first written. Storing it lets a reader find the next record after damage.
 *
 * <pre>
 *  0  u32 CRC32C of all later bytes, XORed with the {@link ResultMark} if there is one
 *  4  i64 position
 * 12  i32 byte count of the record
 * 16  u8  flags: 1 if the destination is a key, 2 if the body is an entry, 4 if the
 *         destination's key differs from the entry's
 * 17  i64 the log index or key hash
 * 25  u8  topic length
 * 26  topic (UTF-8); with flag 4 the i32 length and the bytes of that key; then the body
 * </pre>
 *
 * The body is an {@link EntryFormat} entry. In a record of release 1.0.0 it is the payload, and the
 * position is the request id.
 *
 * @param storedRequestId the record's request id, even if {@code entry} has an alternate one
 */
record QueuedEvent(
    long position, int byteCount, NewEntry entry, long storedRequestId, @Nullable ResultMark mark) {
  private static final int POSITION_INDEX = 4;
  private static final int BYTE_COUNT_INDEX = 12;
  private static final int HEADER_BYTES = 26;
  private static final int MAX_TOPIC_BYTES = 255;
  private static final int KEY_FLAG = 1;
  private static final int ENTRY_FLAG = 2;
  private static final int ROUTING_KEY_FLAG = 4;

  /** The directory's identity file holds the client id, so records do not repeat it. */
  private static final byte[] PLACEHOLDER_CLIENT_ID = {'-'};

  static byte[] encodeEvent(long position, NewEntry entry) {
    Destination destination = entry.destination();
    byte[] topic = destination.topic().getBytes(UTF_8);
    if (topic.length > MAX_TOPIC_BYTES) {
      throw new IllegalArgumentException(
          "topic=%s exceeds %d bytes".formatted(destination.topic(), MAX_TOPIC_BYTES));
    }
    byte[] body = entry.encodeEntry(PLACEHOLDER_CLIENT_ID);
    byte[] routingKey = findRoutingKey(entry);
    int routingKeyBytes = routingKey == null ? 0 : Integer.BYTES + routingKey.length;
    ByteBuffer record =
        ByteBuffer.allocate(HEADER_BYTES + topic.length + routingKeyBytes + body.length);
    record.putInt(0).putLong(position).putInt(record.capacity());
    if (destination instanceof Destination.Key key) {
      record
          .put((byte) (ENTRY_FLAG | KEY_FLAG | (routingKey == null ? 0 : ROUTING_KEY_FLAG)))
          .putLong(key.keyHash());
    } else {
      record.put((byte) ENTRY_FLAG).putLong(((LogName) destination).index());
    }
    record.put((byte) topic.length).put(topic);
    if (routingKey != null) {
      record.putInt(routingKey.length).put(routingKey);
    }
    record.put(body);
    return record.putInt(0, computeChecksum(record)).array();
  }

  /**
   * Returns the record at the start of {@code bytes}, or null unless it is valid and has a position
   * in {@code [minPosition, endPosition)}.
   */
  static @Nullable QueuedEvent decodeEvent(ByteBuffer bytes, long minPosition, long endPosition) {
    if (bytes.limit() < HEADER_BYTES) {
      return null;
    }
    long position = bytes.getLong(POSITION_INDEX);
    int byteCount = bytes.getInt(BYTE_COUNT_INDEX);
    int topicLength = Byte.toUnsignedInt(bytes.get(HEADER_BYTES - 1));
    if (position < minPosition
        || position >= endPosition
        || byteCount < HEADER_BYTES + topicLength
        || byteCount > bytes.limit()) {
      return null;
    }
    ByteBuffer record = bytes.slice(0, byteCount);
    int markBits = record.getInt(0) ^ computeChecksum(record);
    ResultMark mark = markBits == 0 ? null : ResultMark.decodeMark(markBits);
    if (markBits != 0 && mark == null) {
      return null;
    }
    record.position(BYTE_COUNT_INDEX + Integer.BYTES);
    int flags = record.get();
    long selector = record.getLong();
    var topicBytes = new byte[topicLength];
    record.position(HEADER_BYTES).get(topicBytes);
    byte[] routingKey = null;
    if ((flags & ROUTING_KEY_FLAG) != 0) {
      int keyLength = record.remaining() < Integer.BYTES ? -1 : record.getInt();
      if (keyLength < 0 || keyLength > record.remaining()) {
        return null;
      }
      routingKey = new byte[keyLength];
      record.get(routingKey);
    }
    var body = new byte[record.remaining()];
    record.get(body);

    long requestId = position;
    EntryExtension extension = EntryExtension.EMPTY;
    byte[] payload = body;
    if ((flags & ENTRY_FLAG) != 0) {
      if (!EntryFormat.isWellFormed(body, 0, body.length)) {
        return null;
      }
      requestId = EntryFormat.getRequestId(body, 0);
      extension = EntryFormat.decodeExtension(body, 0);
      payload =
          Arrays.copyOfRange(
              body, EntryFormat.getPayloadIndex(body, 0), EntryFormat.getPayloadLimit(body, 0));
    }
    var topic = new String(topicBytes, UTF_8);
    Destination destination =
        (flags & KEY_FLAG) != 0
            ? new Destination.Key(
                topic, selector, routingKey == null ? extension.key() : routingKey)
            : new LogName(topic, (int) selector);
    return new QueuedEvent(
        position,
        byteCount,
        new NewEntry(destination, payload, requestId, extension),
        requestId,
        mark);
  }

  /** Returns the destination's key if it is not the stored one, else null. */
  static byte @Nullable [] findRoutingKey(NewEntry entry) {
    return entry.destination() instanceof Destination.Key key
            && !Arrays.equals(key.key(), entry.extension().key())
        ? key.key()
        : null;
  }

  QueuedEvent withEntry(NewEntry newEntry) {
    return new QueuedEvent(position, byteCount, newEntry, storedRequestId, mark);
  }

  long getEndPosition() {
    return position + byteCount;
  }

  boolean isMarkedAsFinished() {
    return mark != null && mark.isSaved();
  }

  boolean isUnsavedRefusal() {
    return mark != null && !mark.isSaved();
  }

  static int computeChecksum(ByteBuffer record) {
    var checksum = new CRC32C();
    checksum.update(record.slice(POSITION_INDEX, record.limit() - POSITION_INDEX));
    return (int) checksum.getValue();
  }
}
