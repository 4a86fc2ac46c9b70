package io.chainlog.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;

/** Variable-length fields. A length is checked against the frame before anything is allocated. */
public final class Fields {
  private Fields() {}

  public static void writeString(ByteBuf output, String value) {
    writeSizedBytes(output, value.getBytes(StandardCharsets.UTF_8));
  }

  static void writeSizedBytes(ByteBuf output, byte[] bytes) {
    output.writeInt(bytes.length).writeBytes(bytes);
  }

  static byte[] readSizedBytes(ByteBuf input) {
    return readBytes(input, input.readInt());
  }

  public static String readString(ByteBuf input) {
    int byteCount = checkLength(input, input.readInt());
    if (!ByteBufUtil.isText(input, input.readerIndex(), byteCount, StandardCharsets.UTF_8)) {
      throw new MalformedDataException("string of byteCount=" + byteCount + " is not UTF-8");
    }
    return input.readCharSequence(byteCount, StandardCharsets.UTF_8).toString();
  }

  public static byte[] readBytes(ByteBuf input, int byteCount) {
    var bytes = new byte[checkLength(input, byteCount)];
    input.readBytes(bytes);
    return bytes;
  }

  /** Consumes one batch, and verifies its checksum. */
  public static RecordBatch readBatch(ByteBuf input) {
    return RecordBatch.parseBatch(readBytes(input, input.getInt(input.readerIndex())));
  }

  public static <T> List<T> readList(ByteBuf input, Function<ByteBuf, T> readElement) {
    int elementCount = checkLength(input, input.readInt());
    var elements = new ArrayList<T>();
    for (int index = 0; index < elementCount; index++) {
      elements.add(readElement.apply(input));
    }
    return Collections.unmodifiableList(elements);
  }

  /** Applies {@code readMessage} to the bytes after the length field, and consumes the frame. */
  public static <T> T readFrame(ByteBuf input, int frameBytes, Function<ByteBuf, T> readMessage) {
    ByteBuf frame = input.readSlice(frameBytes);
    T message;
    try {
      message = readMessage.apply(frame.skipBytes(FrameFormat.LENGTH_BYTES));
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException("frame of frameBytes=" + frameBytes + " ends in a field");
    }
    if (frame.isReadable()) {
      throw new MalformedDataException("frame has trailingBytes=" + frame.readableBytes());
    }
    return message;
  }

  private static int checkLength(ByteBuf input, int length) {
    if (length < 0 || length > input.readableBytes()) {
      throw new MalformedDataException(
          "field length=%d is outside 0..%d".formatted(length, input.readableBytes()));
    }
    return length;
  }
}
