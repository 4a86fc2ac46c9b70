package io.chainlog.cluster.control;

import static io.chainlog.protocol.Fields.readString;
import static io.chainlog.protocol.Fields.writeString;

import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.control.ControlMessage.AdminRedirect;
import io.chainlog.cluster.control.ControlMessage.AdminRequest;
import io.chainlog.cluster.control.ControlMessage.AdminResponse;
import io.chainlog.cluster.control.ControlMessage.PollRequest;
import io.chainlog.cluster.control.ControlMessage.PollResponse;
import io.chainlog.protocol.Fields;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;

/**
 * The frames of {@link ControlMessage}. Fields are big-endian and in the order of the record's
 * components. A list or a string starts with its count, and an optional field with a boolean.
 *
 * <pre>frame := length:i32 version:u8 type:u8 fields</pre>
 *
 * A reader skips the bytes after the fields that it knows, so a release can append fields to a
 * frame without a new version.
 */
public final class ControlCodec {
  /** The whole table of 1,000 nodes and 1,024 logs is about 0.4 MiB. */
  public static final int MAX_FRAME_BYTES = 32 << 20;

  private static final int FORMAT_VERSION = 2;

  private static final int POLL = 1;
  private static final int ACCEPTED = 2;
  private static final int NOT_LEADER = 3;
  private static final int REJECTED = 4;
  private static final int ADMIN_REQUEST = 5;
  private static final int ADMIN_RESPONSE = 6;
  private static final int ADMIN_REDIRECT = 7;
  private static final int ELECTED = 8;
  private static final int HALTED = 9;

  private ControlCodec() {}

  /** Appends one whole frame to {@code output}, and returns {@code output}. */
  public static ByteBuf encodeMessage(ControlMessage message, ByteBuf output) {
    int frameIndex = output.writerIndex();
    output.writeInt(0).writeByte(FORMAT_VERSION);
    switch (message) {
      case PollRequest request -> PollCodec.writePoll(output.writeByte(POLL), request.poll());
      case PollResponse response -> writeResponse(output, response);
      case AdminRequest(long correlationId, String json) ->
          writeString(output.writeByte(ADMIN_REQUEST).writeLong(correlationId), json);
      case AdminResponse(long correlationId, String json) ->
          writeString(output.writeByte(ADMIN_RESPONSE).writeLong(correlationId), json);
      case AdminRedirect(long correlationId, String leaderAddress) ->
          writeString(output.writeByte(ADMIN_REDIRECT).writeLong(correlationId), leaderAddress);
    }
    FrameFormat.finishFrame(output, frameIndex);
    return output;
  }

  /**
   * Consumes one frame.
   *
   * @param frameBytes the result of {@link FrameFormat#findFrameBytes}
   * @throws MalformedDataException if it is not a whole message of a known version
   */
  public static ControlMessage decodeMessage(ByteBuf input, int frameBytes) {
    return Fields.readFrame(input, frameBytes, ControlCodec::readMessage);
  }

  private static void writeResponse(ByteBuf output, PollResponse response) {
    long sequence = response.answeredSequence();
    switch (response.reply()) {
      case PollReply.Accepted accepted -> {
        output
            .writeByte(ACCEPTED)
            .writeLong(sequence)
            .writeLong(accepted.clusterId())
            .writeLong(accepted.incarnation())
            .writeLong(accepted.confirmedSequence())
            .writeBoolean(accepted.update() != null);
        if (accepted.update() != null) {
          TableUpdateCodec.writeUpdate(output, accepted.update());
        }
      }
      case PollReply.NotLeader(String leaderAddress) ->
          writeString(output.writeByte(NOT_LEADER).writeLong(sequence), leaderAddress);
      case PollReply.Elected _ -> output.writeByte(ELECTED).writeLong(sequence);
      case PollReply.Halted _ -> output.writeByte(HALTED).writeLong(sequence);
      case PollReply.Rejected(long incarnation, String reason) ->
          writeString(
              output.writeByte(REJECTED).writeLong(sequence).writeLong(incarnation), reason);
    }
  }

  private static ControlMessage readMessage(ByteBuf frame) {
    int version = frame.readUnsignedByte();
    if (version != FORMAT_VERSION) {
      throw new MalformedDataException(
          "control frame version=%d, expected %d".formatted(version, FORMAT_VERSION));
    }
    int type = frame.readUnsignedByte();
    ControlMessage message =
        switch (type) {
          case POLL -> new PollRequest(PollCodec.readPoll(frame));
          case ACCEPTED -> new PollResponse(frame.readLong(), readAccepted(frame));
          case NOT_LEADER ->
              new PollResponse(frame.readLong(), new PollReply.NotLeader(readString(frame)));
          case ELECTED -> new PollResponse(frame.readLong(), new PollReply.Elected());
          case HALTED -> new PollResponse(frame.readLong(), new PollReply.Halted());
          case REJECTED ->
              new PollResponse(
                  frame.readLong(), new PollReply.Rejected(frame.readLong(), readString(frame)));
          case ADMIN_REQUEST -> new AdminRequest(frame.readLong(), readString(frame));
          case ADMIN_RESPONSE -> new AdminResponse(frame.readLong(), readString(frame));
          case ADMIN_REDIRECT -> new AdminRedirect(frame.readLong(), readString(frame));
          default -> throw new MalformedDataException("unknown control message type=" + type);
        };
    frame.skipBytes(frame.readableBytes());
    return message;
  }

  private static PollReply.Accepted readAccepted(ByteBuf frame) {
    return new PollReply.Accepted(
        frame.readLong(),
        frame.readLong(),
        frame.readLong(),
        frame.readBoolean() ? TableUpdateCodec.readUpdate(frame) : null);
  }
}
