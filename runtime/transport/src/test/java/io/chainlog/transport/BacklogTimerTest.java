package io.chainlog.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.chainlog.platform.EventLoops;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class BacklogTimerTest {
  private static final int WRITE_BYTES = 300 << 10;

  private final BacklogTimer timer = new BacklogTimer();

  @Test
  void seesABacklogThatFitsIntoTheSocketAndItsEnd() throws Exception {
    assumeTrue(Epoll.isAvailable());
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    try (var listener = new ServerSocket()) {
      listener.setReceiveBufferSize(4096);
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Channel channel = EventLoops.createSocketChannel();
      channel.config().setOption(ChannelOption.SO_SNDBUF, 1 << 20);
      channel.pipeline().addLast(timer);
      group.register(channel).sync();
      channel.connect(listener.getLocalSocketAddress()).sync();
      try (Socket reader = listener.accept()) {
        // Each write is below Netty's high water mark, so the channel never becomes unwritable.
        for (int index = 0; index < 10; index++) {
          channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[WRITE_BYTES / 10])).sync();
        }
        group.submit(timer::getBacklogNanos).sync();

        assertThat(channel.isWritable()).isTrue();
        assertThat(group.submit(timer::getBacklogNanos).get()).isPositive();
        assertThat(reader.getInputStream().readNBytes(WRITE_BYTES)).hasSize(WRITE_BYTES);
        assertThat(group.submit(timer::getBacklogNanos).get()).isZero();
      }
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
