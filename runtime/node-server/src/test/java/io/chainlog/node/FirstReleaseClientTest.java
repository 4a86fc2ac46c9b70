package io.chainlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.ProtocolOptions;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.Response;
import io.chainlog.transport.security.SecurityConfig;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class FirstReleaseClientTest {
  /** The handshake of the client of release 1.0.0. */
  private static final byte[] HELLO = HexFormat.of().parseHex("0000000d01000000000000000200000000");

  @Test
  void refusesTheClientOfTheFirstReleaseAndIgnoresUnknownOptions(@TempDir Path directory)
      throws Exception {
    try (var cluster = new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, "head");
        SocketTestClient earlier = cluster.openConnection("head");
        SocketTestClient later = cluster.openConnection("head")) {
      earlier.sendBytes(HELLO);
      var refusal = (Response.Refused) earlier.receiveResponse();

      assertThat(refusal.code()).isEqualTo(ErrorCode.UNSUPPORTED_VERSION);
      assertThat(refusal.message()).contains("release 1.1.0 or later");
      assertThat(later.exchangeRequest(new Request.Hello(0, 2, "", new ProtocolOptions(0xffff))))
          .isInstanceOf(Response.Welcome.class);
    }
  }
}
