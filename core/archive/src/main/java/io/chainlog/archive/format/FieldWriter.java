package io.chainlog.archive.format;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** A growing buffer of big-endian fields. */
final class FieldWriter {
  private ByteBuffer buffer = ByteBuffer.allocate(1024);

  void putInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
  }

  void putLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
  }

  void putBytes(byte[] bytes) {
    reserveBytes(bytes.length).put(bytes);
  }

  /** Writes a u8 length and the bytes. */
  void putClientId(ByteBuffer clientId) {
    reserveBytes(1 + clientId.remaining())
        .put((byte) clientId.remaining())
        .put(clientId.duplicate());
  }

  <T> void putList(List<T> elements, Consumer<T> encoder) {
    putInt(elements.size());
    elements.forEach(encoder);
  }

  int getByteCount() {
    return buffer.position();
  }

  /** Returns the content, which the next write overwrites, and empties the buffer. */
  ByteBuffer takeView() {
    ByteBuffer view = buffer.duplicate().flip();
    buffer.clear();
    return view;
  }

  /** Returns the content, and empties the buffer. */
  byte[] takeBytes() {
    byte[] bytes = Arrays.copyOf(buffer.array(), buffer.position());
    buffer.clear();
    return bytes;
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(2 * buffer.capacity(), buffer.position() + byteCount);
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
