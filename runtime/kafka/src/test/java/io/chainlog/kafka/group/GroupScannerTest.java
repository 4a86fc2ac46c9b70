package io.chainlog.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.ClientOptions;
import io.chainlog.kafka.cluster.ClusterAccess;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.Response;
import io.chainlog.protocol.ResponseCodec;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.DefaultEventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GroupScannerTest {
  private volatile ErrorCode refusalCode = ErrorCode.OVERLOADED;

  @Test
  void scansAgainAfterANodeWasOverloaded() throws Exception {
    var loop = new DefaultEventLoop();
    try (var server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        var client =
            ChainlogClient.connect(
                ClientOptions.builder("127.0.0.1:" + server.getLocalPort())
                    .setRequestTimeout(Duration.ofSeconds(4))
                    .build(),
                "gateway")) {
      Thread.ofPlatform().daemon().start(() -> refuseConnections(server));
      var scanner = new GroupScanner(new ClusterAccess(loop, () -> client, CompletableFuture::new));
      Throwable firstFailure =
          catchThrowable(
              CompletableFuture.completedFuture(scanner)
                      .thenComposeAsync(GroupScanner::scanGroups, loop)
                  ::join);
      assertThat(ChainlogException.findErrorCode(firstFailure)).isEqualTo(ErrorCode.OVERLOADED);

      refusalCode = ErrorCode.UNAUTHENTICATED;
      Throwable secondFailure =
          catchThrowable(
              CompletableFuture.completedFuture(scanner)
                      .thenComposeAsync(GroupScanner::scanGroups, loop)
                  ::join);

      assertThat(ChainlogException.findErrorCode(secondFailure))
          .isEqualTo(ErrorCode.UNAUTHENTICATED);
    } finally {
      loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private void refuseConnections(ServerSocket server) {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        ByteBuf frame = Unpooled.buffer();
        ResponseCodec.encodeResponse(new Response.Refused(0, refusalCode, "refused", null), frame);
        frame.readBytes(socket.getOutputStream(), frame.readableBytes());
        socket.getInputStream().readAllBytes();
      } catch (IOException _) {
        // The client has reset the connection, or the test has closed the server.
      }
    }
  }
}
