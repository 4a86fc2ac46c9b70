package io.chainlog.cluster.control;

import io.chainlog.cluster.wire.MessageCodec;
import io.chainlog.protocol.Fields;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;

/**
 * The frames of {@link ControlMessage}. {@link MessageCodec} says how a release can extend them.
 *
 * <pre>frame := length:i32 version:u8 message</pre>
 */
public final class ControlCodec {
  /** The whole table of 1,000 nodes and 1,024 logs is about 0.4 MiB. */
  public static final int MAX_FRAME_BYTES = 32 << 20;

  private static final int FORMAT_VERSION = 4;
  private static final MessageCodec<ControlMessage> CODEC =
      new MessageCodec<>(ControlMessage.class);

  private ControlCodec() {}

  /** Appends one whole frame to {@code output}, and returns {@code output}. */
  public static ByteBuf encodeMessage(ControlMessage message, ByteBuf output) {
    int frameIndex = output.writerIndex();
    CODEC.writeMessage(output.writeInt(0).writeByte(FORMAT_VERSION), message);
    FrameFormat.finishFrame(output, frameIndex);
    return output;
  }

  /**
   * Consumes one frame.
   *
   * @param frameBytes the result of {@link FrameFormat#findFrameBytes}
   * @throws MalformedDataException if it is not a whole message of a known version and type
   */
  public static ControlMessage decodeMessage(ByteBuf input, int frameBytes) {
    return Fields.readFrame(input, frameBytes, ControlCodec::readMessage);
  }

  private static ControlMessage readMessage(ByteBuf frame) {
    int version = frame.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          ("control frame version=%d, expected %d; chainlog 1.0.0 sends version 2 or 3 and cannot share a"
                  + " cluster with a later release, so upgrade all nodes and controllers together")
              .formatted(version, FORMAT_VERSION));
    }
    ControlMessage message = CODEC.readMessage(frame);
    if (message == null) {
      // Each message is a request or its response, so to skip one would leave the sender waiting.
      throw new MalformedDataException("control message of a type that this release does not have");
    }
    return message;
  }
}
