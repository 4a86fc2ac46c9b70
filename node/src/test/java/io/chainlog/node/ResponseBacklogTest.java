package io.chainlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.protocol.Request;
import io.chainlog.protocol.RequestCodec;
import io.chainlog.protocol.Response;
import io.chainlog.transport.security.SecurityConfig;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ResponseBacklogTest {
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
        WireClient client = cluster.connectClient("head", "")) {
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
}
