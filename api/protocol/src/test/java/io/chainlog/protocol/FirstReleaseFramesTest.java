package io.chainlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

/**
 * The jar of release 1.0.0 encoded these frames: four of each type, and a refusal with each code.
 */
class FirstReleaseFramesTest {
  private static final int FIRST_RESPONSE_TYPE = 65;

  @Test
  void readsAndWritesEveryRequestAsTheFirstReleaseDid() throws Exception {
    for (byte[] frame : readFrames(type -> type < FIRST_RESPONSE_TYPE)) {
      Request request = RequestCodec.decodeRequest(Unpooled.wrappedBuffer(frame), frame.length);

      assertThat(MessageSamples.encodeFrame(request)).as("%s", request).isEqualTo(frame);
    }
  }

  @Test
  void writesEveryResponseAsTheFirstReleaseDidForAConnectionWithoutOptions() throws Exception {
    for (byte[] frame : readFrames(type -> type >= FIRST_RESPONSE_TYPE)) {
      Response response = ResponseCodec.decodeResponse(Unpooled.wrappedBuffer(frame), frame.length);

      assertThat(encodeWithoutOptions(response)).as("%s", response).isEqualTo(frame);
    }
  }

  @Test
  void replacesEveryErrorCodeByOneOfTheFirstRelease() throws Exception {
    List<byte[]> frames = readFrames(type -> true);
    for (ErrorCode code : ErrorCode.values()) {
      var refusal =
          new Response.Refused(1, code, code.convertCode(ProtocolOptions.NONE).name(), null);

      assertThat(frames).as("%s", code).contains(encodeWithoutOptions(refusal));
    }
  }

  private static byte[] encodeWithoutOptions(Response response) {
    ByteBuf output = Unpooled.buffer();
    ResponseCodec.encodeResponse(response, ProtocolOptions.NONE, output);
    return ByteBufUtil.getBytes(output);
  }

  private List<byte[]> readFrames(IntPredicate typeFilter) throws Exception {
    return Files.readAllLines(Path.of(getClass().getResource("/frames-1.0.0.hex").toURI())).stream()
        .map(HexFormat.of()::parseHex)
        .filter(frame -> typeFilter.test(frame[FrameFormat.TYPE_INDEX]))
        .toList();
  }
}
