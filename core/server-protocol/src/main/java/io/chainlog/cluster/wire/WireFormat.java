package io.chainlog.cluster.wire;

import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;

/**
 * The primitives of the Protocol Buffers encoding that messages between servers use.
 *
 * <pre>
 * field := key:varint (value:varint | byteCount:varint bytes)
 * key   := tag * 8 + (VARINT | DELIMITED)
 * </pre>
 */
final class WireFormat {
  static final int VARINT = 0;
  static final int DELIMITED = 2;

  private static final int WIRE_TYPE_BITS = 3;

  /** A byte count is written after its bytes, as a varint that is padded to this size. */
  private static final int PADDED_VARINT_BYTES = 4;

  private WireFormat() {}

  static long createKey(int tag, int wireType) {
    return ((long) tag << WIRE_TYPE_BITS) | wireType;
  }

  static long getTag(long key) {
    return key >>> WIRE_TYPE_BITS;
  }

  static int getWireType(long key) {
    return (int) key & ((1 << WIRE_TYPE_BITS) - 1);
  }

  static void writeVarint(ByteBuf output, long value) {
    long remaining = value;
    while ((remaining & ~0x7fL) != 0) {
      output.writeByte((int) remaining | 0x80);
      remaining >>>= 7;
    }
    output.writeByte((int) remaining);
  }

  static long readVarint(ByteBuf input) {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = input.readByte();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedDataException("varint exceeds 10 bytes");
  }

  /** Reserves a byte count, and returns the index to pass to {@link #finishDelimited}. */
  static int beginDelimited(ByteBuf output) {
    return output.writeInt(0).writerIndex();
  }

  static void finishDelimited(ByteBuf output, int startIndex) {
    int byteCount = output.writerIndex() - startIndex;
    if (byteCount >>> (7 * PADDED_VARINT_BYTES) != 0) {
      throw new IllegalArgumentException("field of byteCount=" + byteCount + " exceeds 256 MiB");
    }
    int padded = 0x0080_8080;
    for (int index = 0; index < PADDED_VARINT_BYTES; index++) {
      padded |= ((byteCount >>> (7 * index)) & 0x7f) << (8 * index);
    }
    output.setIntLE(startIndex - PADDED_VARINT_BYTES, padded);
  }

  /** Consumes a byte count, and checks that {@code input} has that many bytes. */
  static int readByteCount(ByteBuf input) {
    long byteCount = readVarint(input);
    if (byteCount < 0 || byteCount > input.readableBytes()) {
      throw new MalformedDataException(
          "field byteCount=%d is outside 0..%d".formatted(byteCount, input.readableBytes()));
    }
    return (int) byteCount;
  }

  static void skipValue(ByteBuf input, long key) {
    switch (getWireType(key)) {
      case VARINT -> readVarint(input);
      case DELIMITED -> input.skipBytes(readByteCount(input));
      default -> throw new MalformedDataException("unknown wireType=" + getWireType(key));
    }
  }
}
