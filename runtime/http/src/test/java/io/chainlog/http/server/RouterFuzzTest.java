package io.chainlog.http.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Replays its seed inputs, and fuzzes with {@code JAZZER_FUZZ=1}. */
class RouterFuzzTest {
  static Stream<Arguments> createSeedInputs() {
    return Stream.of("/topics/t%C3%A9/logs/0?from=1&key=a+b%00")
        .map(text -> text.getBytes(UTF_8))
        .map(bytes -> Arguments.of((Object) bytes));
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "60s")
  void decodesOrRejectsAnyBytes(byte[] bytes) {
    if (bytes == null) {
      return;
    }
    var request =
        new DefaultHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.GET,
            new String(bytes, StandardCharsets.ISO_8859_1),
            new DefaultHttpHeaders(),
            false);
    try {
      Parameters parameters = ROUTER.matchRequest(request).parameters();
      assertThat(parameters.getText("topic")).doesNotContain("/");
      assertThat(parameters.getNumber("from", 0, 9)).isBetween(0L, 9L);
    } catch (HttpError _) {
      // The only permitted failure.
    }
  }

  private static final Router ROUTER = createRouter();

  private static Router createRouter() {
    var route =
        new Route(
            HttpMethod.GET,
            "/topics/{topic}/logs/{log}",
            List.of("from", "key"),
            Route.Access.PUBLIC,
            _ -> {});
    try {
      return new Router(List.of(route), SecurityContext.loadContext(SecurityConfig.LOOPBACK_ONLY));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
