package io.chainlog.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SilentNodeProbeTest {
  /** Probes for node n1 at a server that answers with {@code response}. */
  private static boolean probeServer(Response response) throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var result =
          CompletableFuture.supplyAsync(
              () -> SilentNodeProbe.isNodeRunning("n1", "127.0.0.1:" + server.getLocalPort()));
      try (Socket socket = server.accept()) {
        ByteBuf frame = Unpooled.buffer();
        ResponseCodec.encodeResponse(response, frame);
        frame.readBytes(socket.getOutputStream(), frame.readableBytes());
        return result.join();
      }
    }
  }

  @Test
  void countsRefusalAsRunningNode() throws IOException {
    assertThat(probeServer(new Response.Refused(0, ErrorCode.TOO_MANY_CONNECTIONS, "", null)))
        .isTrue();
    assertThat(probeServer(new Response.Refused(0, ErrorCode.UNSUPPORTED_VERSION, "", null)))
        .isTrue();
  }

  @Test
  void countsRefusedConnectionAsStoppedNode() throws IOException {
    try (var unlistened = new Socket()) {
      unlistened.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      assertThat(SilentNodeProbe.isNodeRunning("n1", "127.0.0.1:" + unlistened.getLocalPort()))
          .isFalse();
    }
  }
}
