package io.chainlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.node.runtime.NodeInstrumentation;
import io.chainlog.protocol.Response;
import io.chainlog.transport.security.SecurityConfig;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The head "b" sends its batches on the connection that "a" has opened. */
@Timeout(180)
class SharedConnectionTest {
  private static final int PAYLOAD_BYTES = 20_000;

  @TempDir Path directory;

  /** Outgoing connections, each time that they read a batch. */
  private final BlockingQueue<Channel> sharedChannels = new LinkedBlockingQueue<>();

  private int requestId;

  private final NodeInstrumentation instrumentation =
      new NodeInstrumentation() {
        @Override
        public void initializeChannel(Channel channel, RemoteKind remoteKind) {
          if (remoteKind == RemoteKind.NODE && channel.parent() == null) {
            channel.pipeline().addFirst(new BatchDetector());
          }
        }
      };

  private final class BatchDetector extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (((ByteBuf) message).readableBytes() >= PAYLOAD_BYTES / 2) {
        sharedChannels.add(context.channel());
      }
      context.fireChannelRead(message);
    }
  }

  @Test
  void sharesAConnectionOnlyAfterTheUpgradeAndAgainAfterItCloses() throws Exception {
    try (var cluster =
            new TestCluster(directory, SecurityConfig.LOOPBACK_ONLY, instrumentation, "b", "a");
        var client = cluster.connectClient("b", "")) {
      long endNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(2);
      while (endNanos - System.nanoTime() > 0) {
        appendEntry(client);
      }
      assertThat(sharedChannels).isEmpty();

      cluster.controller.clusterVersion = ClusterVersion.RELEASE_1_2;
      cluster.controller.publishChain(List.of("b", "a"));
      Channel first = appendUntilShared(client);
      first.close().sync();
      sharedChannels.clear();

      assertThat(appendUntilShared(client)).isNotSameAs(first);
    }
  }

  private Channel appendUntilShared(SocketTestClient client) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInSameThread()
        .untilAsserted(
            () -> {
              appendEntry(client);
              assertThat(sharedChannels).isNotEmpty();
            });
    return sharedChannels.element();
  }

  private void appendEntry(SocketTestClient client) throws IOException {
    assertThat(
            client.exchangeRequest(
                SocketTestClient.createAppend(
                    TestController.LOG_ID, "truck", ++requestId, PAYLOAD_BYTES)))
        .isInstanceOf(Response.Acknowledged.class);
  }
}
