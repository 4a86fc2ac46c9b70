package io.chainlog.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.chainlog.cluster.PeerMessage;
import io.chainlog.cluster.wire.RandomMessages;
import io.chainlog.protocol.FrameFormat;
import io.chainlog.protocol.MalformedDataException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays its seed inputs, and fuzzes with {@code JAZZER_FUZZ=1}. */
class PeerCodecFuzzTest {
  static Stream<Arguments> createSeedInputs() {
    return RandomMessages.createMessages(PeerMessage.class, 1).stream()
        .map(message -> Arguments.of((Object) PeerCodecTest.encodeFrame(message)));
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "60s")
  void decodesOrRejectsAnyFrame(byte[] frame) {
    if (frame == null || frame.length < FrameFormat.HEADER_BYTES) {
      return;
    }
    ByteBuf input = Unpooled.wrappedBuffer(frame);
    ignoreMalformedData(() -> PeerHandshake.decodeHandshake(input.duplicate(), frame.length));
    ignoreMalformedData(() -> PeerHandshake.decodeReply(input.duplicate(), frame.length));
    ignoreMalformedData(
        () ->
            PeerCodec.decodeMessage(input, frame.length)
                .ifPresent(
                    message ->
                        assertThat(PeerCodecTest.decodeFrame(PeerCodecTest.encodeFrame(message)))
                            .usingRecursiveComparison()
                            .isEqualTo(message)));
  }

  private static void ignoreMalformedData(Runnable decoder) {
    try {
      decoder.run();
    } catch (MalformedDataException _) {
      // The only permitted failure.
    }
  }
}
