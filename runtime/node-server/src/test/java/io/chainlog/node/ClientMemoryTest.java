package io.chainlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.protocol.Response;
import io.chainlog.transport.security.SecurityConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ClientMemoryTest {
  private final AtomicReference<Channel> clientChannel = new AtomicReference<>();
  private final NodeInstrumentation instrumentation =
      new NodeInstrumentation() {
        @Override
        public void initializeChannel(Channel channel, RemoteKind remoteKind) {
          if (remoteKind == RemoteKind.CLIENT) {
            clientChannel.set(channel);
          }
        }
      };

  @Test
  void sendsResponsesBeforeAnIterationWithManyRequestsEnds(@TempDir Path directory)
      throws IOException {
    ByteBuf requests = Unpooled.buffer();
    for (int correlationId = 1; correlationId <= 500_000; correlationId++) {
      RequestCodec.encodeRequest(new Request.Ping(correlationId), requests);
    }
    var iterationEnd = new Semaphore(0);
    try (var cluster =
            new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, instrumentation, "head");
        SocketTestClient client = cluster.connectClient("head", "")) {
      Channel channel = clientChannel.get();
      channel
          .eventLoop()
          .execute(
              () -> {
                channel.pipeline().fireChannelRead(requests);
                iterationEnd.acquireUninterruptibly();
              });
      try {
        assertThat(client.receiveResponse()).isEqualTo(new Response.Pong(1));
      } finally {
        iterationEnd.release();
      }
    }
  }

  @Test
  void shrinksAReadBufferThatHoldsOnlyTheStartOfASmallFrame(@TempDir Path directory)
      throws Exception {
    byte[] frame = SocketTestClient.encodeFrame(new Request.Ping(1));
    ByteBuf readBuffer = Unpooled.buffer(128 << 10).writeBytes(frame, 0, 6);
    try (var cluster =
            new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, instrumentation, "head");
        SocketTestClient client = cluster.connectClient("head", "")) {
      Channel channel = clientChannel.get();
      channel
          .eventLoop()
          .submit(() -> channel.pipeline().fireChannelRead(readBuffer).fireChannelReadComplete())
          .get();
      assertThat(readBuffer.capacity()).isEqualTo(6);

      client.sendBytes(Arrays.copyOfRange(frame, 6, frame.length));
      assertThat(client.receiveResponse()).isEqualTo(new Response.Pong(1));
    }
  }
}
