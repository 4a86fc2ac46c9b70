package io.chainlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.platform.EventLoops;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The kernel accepts the connection, and no process reads it. */
final class OutboundLinkTest {
  private static final int FRAME_BYTES = 100;

  private final EventLoop loop = EventLoops.createGroup("link", 1).next();
  private final CompletableFuture<Channel> connection = new CompletableFuture<>();
  private final CompletableFuture<Boolean> disconnection = new CompletableFuture<>();
  private ServerSocket listener;
  private SecurityContext security;
  private OutboundLink link;

  @BeforeEach
  void connectLink() throws IOException {
    listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    security = SecurityContext.loadContext(SecurityConfig.LOOPBACK_ONLY);
    var address = HostPort.parseAddress("127.0.0.1:" + listener.getLocalPort());
    link =
        new OutboundLink(new Sockets(security), loop, loop, address) {
          @Override
          protected void initializeChannel(Channel channel) {}

          @Override
          protected void handleConnect(Channel channel) {
            connection.complete(channel);
          }

          @Override
          protected void handleDisconnect() {
            disconnection.complete(true);
          }
        };
    loop.execute(this::sendFrame);
  }

  @AfterEach
  void closeLink() throws IOException {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    listener.close();
    security.close();
  }

  @Test
  void keepsNoUnusedCapacityInUnsentBuffers() throws Exception {
    Channel channel = connection.get(1, TimeUnit.MINUTES);
    int capacity =
        loop.submit(
                () -> {
                  link.markReady(channel);
                  while (channel.isWritable()) {
                    sendFrame();
                  }
                  return sendFrame().capacity();
                })
            .get();
    assertThat(capacity).isEqualTo(FRAME_BYTES);
  }

  @Test
  void dropsItsFramesWhenTheHandshakeTimesOut() throws Exception {
    assertThat(disconnection).succeedsWithin(Duration.ofSeconds(20));
    assertThat(loop.submit(link::getQueuedBytes).get()).isZero();
  }

  private ByteBuf sendFrame() {
    ByteBuf buffer = link.reserveBuffer(FRAME_BYTES).writeZero(FRAME_BYTES);
    link.flushFrames();
    return buffer;
  }
}
