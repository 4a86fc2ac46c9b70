package io.chainlog.http.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BatchParserTest {
  private static final String LINE = "{\"request_id\":1,\"log\":0,\"payload\":\"a\"}\n";

  @ParameterizedTest
  @ValueSource(strings = {"{\"request_id\":2", "{\"request_id\":", "{", "}"})
  void namesTheLineOnWhichAnInvalidEntryBegins(String invalidLine) {
    byte[] body = (LINE + invalidLine + "\n" + LINE).getBytes(UTF_8);
    assertThatThrownBy(() -> BatchParser.parseBatch(body, "parcels", null))
        .hasMessageContaining("line 2:");
  }
}
