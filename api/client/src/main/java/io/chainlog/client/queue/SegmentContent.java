package io.chainlog.client.queue;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * Bytes of a segment, whose records have positions in {@code [startPosition, endPosition)}.
 *
 * @param expectedByteCount exceeds the length of {@code bytes} if the file was truncated or deleted
 */
@SuppressWarnings("ArrayRecordComponent")
record SegmentContent(byte[] bytes, long expectedByteCount, long startPosition, long endPosition) {
  /**
   * Consecutive bytes that are no valid record. They held events of {@code [startPosition,
   * endPosition)}.
   *
   * @param byteCount also counts the bytes that the file lacks
   */
  record DamagedRange(long startPosition, long endPosition, long byteCount, byte[] bytes) {}

  interface DamageHandler {
    void handleRange(DamagedRange range) throws IOException;
  }

  /** Passes each valid record and its byte index to {@code visitor}. */
  void decodeEvents(DamageHandler damageHandler, ObjIntConsumer<QueuedEvent> visitor)
      throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    long minPosition = startPosition;
    int validEnd = 0;
    int index = 0;
    while (index < bytes.length) {
      QueuedEvent event =
          QueuedEvent.decodeEvent(
              buffer.slice(index, bytes.length - index),
              minPosition + index - validEnd,
              endPosition);
      if (event == null) {
        index++;
        continue;
      }
      if (index > validEnd) {
        byte[] damagedBytes = Arrays.copyOfRange(bytes, validEnd, index);
        damageHandler.handleRange(
            new DamagedRange(minPosition, event.position(), damagedBytes.length, damagedBytes));
      }
      visitor.accept(event, index);
      minPosition = event.getEndPosition();
      index += event.byteCount();
      validEnd = index;
    }
    if (expectedByteCount > validEnd) {
      byte[] damagedBytes = Arrays.copyOfRange(bytes, validEnd, bytes.length);
      damageHandler.handleRange(
          new DamagedRange(minPosition, endPosition, expectedByteCount - validEnd, damagedBytes));
    }
  }
}
