package io.chainlog.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.chainlog.http.server.HttpError;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays its seed inputs, and fuzzes with {@code JAZZER_FUZZ=1}. */
class BatchParserFuzzTest {
  static Stream<Arguments> createSeedInputs() {
    return Stream.of(
            "{\"request_id\":2,\"key\":\"k\",\"payload\":\"a\\u00e9\"}\n",
            "{\"request_id\":\"3\",\"log\":0,\"payload_base64\":\"AP8=\"}\r\n{}")
        .map(text -> text.getBytes(UTF_8))
        .map(bytes -> Arguments.of((Object) bytes));
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "60s")
  void decodesOrRejectsAnyBytes(byte[] bytes) {
    if (bytes == null) {
      return;
    }
    try {
      assertThat(BatchParser.parseBatch(bytes, "t", null))
          .allMatch(entry -> entry.requestId() >= 0);
    } catch (HttpError _) {
      // The only permitted failure.
    }
  }
}
