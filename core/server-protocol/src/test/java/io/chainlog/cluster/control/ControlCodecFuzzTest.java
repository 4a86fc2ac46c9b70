package io.chainlog.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.chainlog.protocol.MalformedDataException;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays its seed inputs, and fuzzes with {@code JAZZER_FUZZ=1}. */
class ControlCodecFuzzTest {
  static Stream<Arguments> createSeedInputs() {
    return ControlCodecTest.MESSAGES.stream()
        .map(ControlCodecTest::encodeBody)
        .map(bytes -> Arguments.of((Object) bytes));
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "60s")
  void decodesOrRejectsAnyBytes(byte[] bytes) {
    if (bytes == null) {
      return;
    }
    ControlMessage message;
    try {
      message = ControlCodecTest.decodeBody(bytes);
    } catch (MalformedDataException _) {
      return;
    }
    assertThat(message).isNotNull();
  }
}
