package io.chainlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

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
  private static final int TOPIC_TYPE = 67;

  @Test
  void readsAndWritesEveryRequestAsTheFirstReleaseDid() throws Exception {
    for (byte[] frame : readFrames(type -> type < FIRST_RESPONSE_TYPE)) {
      Request request = RequestCodec.decodeRequest(Unpooled.wrappedBuffer(frame), frame.length);

      assertThat(MessageSamples.encodeFrame(request)).as("%s", request).isEqualTo(frame);
    }
  }

  @Test
  void writesEveryResponseButTopicAsTheFirstReleaseDid() throws Exception {
    for (byte[] frame : readFrames(type -> type >= FIRST_RESPONSE_TYPE && type != TOPIC_TYPE)) {
      Response response = ResponseCodec.decodeResponse(Unpooled.wrappedBuffer(frame), frame.length);

      assertThat(MessageSamples.encodeFrame(response)).as("%s", response).isEqualTo(frame);
    }
  }

  private List<byte[]> readFrames(IntPredicate typeFilter) throws Exception {
    return Files.readAllLines(Path.of(getClass().getResource("/frames-1.0.0.hex").toURI())).stream()
        .map(HexFormat.of()::parseHex)
        .filter(frame -> typeFilter.test(frame[FrameFormat.TYPE_INDEX]))
        .toList();
  }
}
