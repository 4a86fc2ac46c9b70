package io.chainlog.transport.security;

import io.chainlog.protocol.Fields;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * A node's answer about a token that a gateway has received.
 *
 * <pre>
 * question := length:i32 id:i64 token:string
 * verdict  := length:i32 id:i64 generation:i32 reason:string isFinal:u8 message:string
 * </pre>
 *
 * @param generation changes with the node's credential keys and revocations
 * @param refusal null if the token is valid, which is an empty reason on the wire
 */
public record CredentialVerdict(
    long id, int generation, @Nullable AuthenticationException refusal) {
  public static final int MAX_FRAME_BYTES = 64 << 10;

  public static void encodeQuestion(long id, String token, ByteBuf output) {
    int frameIndex = output.writerIndex();
    Fields.writeString(output.writeInt(0).writeLong(id), token);
    FrameFormat.finishFrame(output, frameIndex);
  }

  /** Consumes one question. An empty token asks only for the generation. */
  public static CredentialVerdict answerQuestion(
      ByteBuf input, int frameBytes, SecurityContext security) {
    return Fields.readFrame(
        input,
        frameBytes,
        frame -> {
          long id = frame.readLong();
          String token = Fields.readString(frame);
          // Read first, so that a concurrent reload causes another verification.
          int generation = security.getVerdictGeneration();
          try {
            if (!token.isEmpty()) {
              security.authenticateClient(token);
            }
            return new CredentialVerdict(id, generation, null);
          } catch (AuthenticationException exception) {
            return new CredentialVerdict(id, generation, exception);
          }
        });
  }

  public ByteBuf encodeVerdict(ByteBuf output) {
    int frameIndex = output.writerIndex();
    output.writeInt(0).writeLong(id).writeInt(generation);
    Fields.writeString(output, refusal == null ? "" : refusal.getReason().name());
    output.writeBoolean(refusal != null && !refusal.getErrorCode().isRetryable());
    Fields.writeString(output, refusal == null ? "" : String.valueOf(refusal.getMessage()));
    FrameFormat.finishFrame(output, frameIndex);
    return output;
  }

  public static CredentialVerdict decodeVerdict(ByteBuf input, int frameBytes) {
    return Fields.readFrame(
        input,
        frameBytes,
        frame -> {
          long id = frame.readLong();
          int generation = frame.readInt();
          String reason = Fields.readString(frame);
          boolean isFinal = frame.readBoolean();
          String message = Fields.readString(frame);
          return new CredentialVerdict(
              id,
              generation,
              reason.isEmpty()
                  ? null
                  : new AuthenticationException(parseReason(reason), message, isFinal));
        });
  }

  private static AuthenticationException.Reason parseReason(String name) {
    try {
      return AuthenticationException.Reason.valueOf(name);
    } catch (IllegalArgumentException _) {
      throw new MalformedDataException("verdict has the unknown reason=" + name);
    }
  }
}
