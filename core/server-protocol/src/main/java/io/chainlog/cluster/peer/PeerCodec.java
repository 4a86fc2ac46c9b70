package io.chainlog.cluster.peer;

import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.wire.MessageCodec;
import io.chainlog.protocol.Fields;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.MalformedDataException;
import io.chainlog.protocol.RecordBatch;
import io.netty.buffer.ByteBuf;
import java.util.Optional;

/**
 * The frames of {@link PeerMessage}. {@link MessageCodec} says how a release can extend them.
 *
 * <pre>frame := length:i32 message</pre>
 */
public final class PeerCodec {
  public static final int MAX_FRAME_BYTES = 32 << 20;

  private static final int TYPICAL_FIELD_BYTES = 256;
  private static final MessageCodec<PeerMessage> CODEC = new MessageCodec<>(PeerMessage.class);

  private PeerCodec() {}

  /** Returns a buffer capacity that avoids reallocation while the batches of a frame are copied. */
  public static int estimateFrameBytes(PeerMessage message) {
    return TYPICAL_FIELD_BYTES
        + switch (message) {
          case PeerMessage.Replicate replicate -> replicate.batch().getByteCount();
          case PeerMessage.FetchReply reply ->
              reply.batches().stream().mapToInt(RecordBatch::getByteCount).sum()
                  + Long.BYTES * reply.batches().size();
          default -> 0;
        };
  }

  /** Appends one whole frame to {@code output}. */
  public static void encodeMessage(PeerMessage message, ByteBuf output) {
    int frameIndex = output.writerIndex();
    CODEC.writeMessage(output.writeInt(0), message);
    FrameFormat.finishFrame(output, frameIndex);
  }

  /**
   * Consumes one frame, and verifies the checksum of each batch in it.
   *
   * @param frameBytes the result of {@link FrameFormat#findFrameBytes}
   * @return empty for a message type of a later release, which the receiver treats as lost
   * @throws MalformedDataException if the frame is not exactly one message
   */
  public static Optional<PeerMessage> decodeMessage(ByteBuf input, int frameBytes) {
    return Fields.readFrame(
        input, frameBytes, frame -> Optional.ofNullable(CODEC.readMessage(frame)));
  }
}
