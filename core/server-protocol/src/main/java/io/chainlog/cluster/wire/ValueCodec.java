package io.chainlog.cluster.wire;

import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** The encoding of one Java type as the value of a field. */
interface ValueCodec {
  int getWireType();

  /** Returns the value of an absent field, or null if the type has no default. */
  @Nullable Object getDefaultValue();

  /** Writes the value without its key and byte count. */
  void writeValue(ByteBuf output, Object value);

  /** Reads a varint, or all of {@code input} for a delimited type. */
  Object readValue(ByteBuf input);

  default void writeField(ByteBuf output, int tag, Object value) {
    WireFormat.writeVarint(output, WireFormat.createKey(tag, getWireType()));
    if (getWireType() == WireFormat.VARINT) {
      writeValue(output, value);
    } else {
      int startIndex = WireFormat.beginDelimited(output);
      writeValue(output, value);
      WireFormat.finishDelimited(output, startIndex);
    }
  }

  /** Consumes the value that follows {@code key}. */
  default Object readField(ByteBuf input, long key) {
    if (WireFormat.getWireType(key) != getWireType()) {
      throw new MalformedDataException(
          "field tag=%d has wireType=%d, expected %d"
              .formatted(WireFormat.getTag(key), WireFormat.getWireType(key), getWireType()));
    }
    if (WireFormat.getWireType(key) == WireFormat.VARINT) {
      return readValue(input);
    }
    // A slice would add an allocation to each field, and a second bounds check to each byte.
    int byteCount = WireFormat.readByteCount(input);
    int endIndex = input.readerIndex() + byteCount;
    int outerEndIndex = input.writerIndex();
    Object value = readValue(input.writerIndex(endIndex));
    input.setIndex(endIndex, outerEndIndex);
    return value;
  }
}
