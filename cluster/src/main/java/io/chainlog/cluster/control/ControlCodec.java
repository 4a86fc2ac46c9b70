package io.chainlog.cluster.control;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.Nulls;
import io.chainlog.cluster.PollReply;
import io.chainlog.cluster.TableUpdate;
import io.chainlog.protocol.MalformedDataException;
import java.io.ByteArrayOutputStream;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.ObjectMapper;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.dataformat.smile.SmileMapper;
import tools.jackson.dataformat.smile.SmileWriteFeature;

/**
 * The format of {@link ControlMessage}. On a socket, each frame body follows its length as a 4-byte
 * big-endian integer.
 *
 * <pre>frame body := version:u8 message:Smile</pre>
 *
 * Smile is binary JSON. Fields go by name and a reader skips those that it does not know, so a
 * release can add one without a new version.
 */
public final class ControlCodec {
  /** The largest frame body. The whole table of 1,000 nodes and 1,024 logs is about 0.4 MiB. */
  public static final int MAX_FRAME_BYTES = 32 << 20;

  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper MAPPER =
      createBuilder()
          .addModule(TableUpdateModule.createModule(createBuilder().build()))
          .addMixIn(ControlMessage.class, ControlMessageTypes.class)
          .addMixIn(PollReply.class, PollReplyTypes.class)
          .withConfigOverride(
              TableUpdate.class,
              override -> override.setNullHandling(JsonSetter.Value.forValueNulls(Nulls.SET)))
          .build();
  private static final ObjectWriter WRITER = MAPPER.writerFor(ControlMessage.class);
  private static final ObjectReader READER = MAPPER.readerFor(ControlMessage.class);

  private ControlCodec() {}

  /** Returns the frame body of {@code message}, without the length. */
  public static byte[] encodeMessage(ControlMessage message) {
    var output = new ByteArrayOutputStream(256);
    output.write(FORMAT_VERSION);
    WRITER.writeValue(output, message);
    return output.toByteArray();
  }

  /**
   * Parses a frame body.
   *
   * @throws MalformedDataException if it is not one whole message of a known version
   */
  public static ControlMessage decodeMessage(byte[] frameBody) {
    if (frameBody.length == 0 || frameBody.length > MAX_FRAME_BYTES) {
      throw new MalformedDataException(
          "control frame length=%d is outside 1..%d".formatted(frameBody.length, MAX_FRAME_BYTES));
    }
    if (frameBody[0] != FORMAT_VERSION) {
      throw new MalformedDataException(
          "control frame version=%d, expected %d".formatted(frameBody[0], FORMAT_VERSION));
    }
    ControlMessage message;
    try {
      message = READER.readValue(frameBody, 1, frameBody.length - 1);
    } catch (JacksonException e) {
      throw new MalformedDataException("malformed control message: " + e.getOriginalMessage());
    }
    if (message == null) {
      throw new MalformedDataException("malformed control message: null");
    }
    return message;
  }

  private static SmileMapper.Builder createBuilder() {
    return SmileMapper.builder()
        .disable(SmileWriteFeature.ENCODE_BINARY_AS_7BIT)
        .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL));
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = ControlMessage.PollRequest.class, name = "poll"),
    @JsonSubTypes.Type(value = ControlMessage.PollResponse.class, name = "poll_response"),
    @JsonSubTypes.Type(value = ControlMessage.AdminRequest.class, name = "admin"),
    @JsonSubTypes.Type(value = ControlMessage.AdminResponse.class, name = "admin_response"),
    @JsonSubTypes.Type(value = ControlMessage.AdminRedirect.class, name = "admin_redirect")
  })
  private interface ControlMessageTypes {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = PollReply.Accepted.class, name = "accepted"),
    @JsonSubTypes.Type(value = PollReply.NotLeader.class, name = "not_leader"),
    @JsonSubTypes.Type(value = PollReply.Rejected.class, name = "rejected")
  })
  private interface PollReplyTypes {}
}
