package io.chainlog.protocol;

import io.netty.buffer.ByteBuf;

/**
 * The framing of requests and responses. Integers are big-endian, and every index below counts from
 * the first byte of the frame.
 *
 * <pre>
 *  0  i32 byte count of the rest of the frame
 *  4  u8  message type
 *  5  i32 correlation id
 *  9  fields of the message
 * </pre>
 */
public final class FrameFormat {
  public static final int PROTOCOL_VERSION = 2;

  public static final int LENGTH_BYTES = 4;
  public static final int TYPE_INDEX = 4;
  public static final int CORRELATION_ID_INDEX = 5;
  public static final int HEADER_BYTES = 9;

  /** The limit of a response frame, its length field included. */
  public static final int MAX_RESPONSE_BYTES = 32 << 20;

  private FrameFormat() {}

  /**
   * Returns the size of the frame at the reader index, its length field included, or -1 if {@code
   * input} does not hold the whole frame yet.
   *
   * @throws MalformedDataException if the length field is out of range, before the frame arrives
   */
  public static int findFrameBytes(ByteBuf input, int maxFrameBytes) {
    if (input.readableBytes() < LENGTH_BYTES) {
      return -1;
    }
    long frameBytes = LENGTH_BYTES + input.getUnsignedInt(input.readerIndex());
    if (frameBytes < HEADER_BYTES || frameBytes > maxFrameBytes) {
      throw new MalformedDataException(
          "frameBytes=%d is outside %d..%d".formatted(frameBytes, HEADER_BYTES, maxFrameBytes));
    }
    return input.readableBytes() < frameBytes ? -1 : (int) frameBytes;
  }

  /** Writes a header whose length {@link #finishFrame} sets later. */
  static ByteBuf beginFrame(ByteBuf output, int type, int correlationId) {
    return output.writeInt(0).writeByte(type).writeInt(correlationId);
  }

  public static void finishFrame(ByteBuf output, int frameIndex) {
    output.setInt(frameIndex, output.writerIndex() - frameIndex - LENGTH_BYTES);
  }
}
