package io.chainlog.cluster.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.chainlog.protocol.MalformedDataException;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays its seed inputs, and fuzzes with {@code JAZZER_FUZZ=1}. */
class AdminJsonFuzzTest {
  static Stream<Arguments> createSeedInputs() {
    return Stream.of(
            new AdminRequest.GetStatus(0),
            new AdminRequest.CreateTopic("t", 1, 3, 2, 0, 0),
            new AdminRequest.ReplaceController("a", "b", "b:1", "b:2", true))
        .map(request -> AdminJson.encodeJson(request).getBytes(UTF_8))
        .map(bytes -> Arguments.of((Object) bytes));
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "60s")
  void decodesOrRejectsAnyBytes(byte[] bytes) {
    if (bytes == null) {
      return;
    }
    AdminRequest request;
    try {
      request = AdminJson.decodeRequest(new String(bytes, UTF_8));
    } catch (MalformedDataException _) {
      return;
    }
    assertThat(AdminJson.decodeRequest(AdminJson.encodeJson(request))).isEqualTo(request);
  }
}
