package io.chainlog.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.chainlog.platform.EventLoops;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OutputBudgetTest {
  private static final int PAGE_BYTES = 1 << 20;

  private final OutputBudget budget = new OutputBudget(2L * PAGE_BYTES);

  @Test
  void closesOnlyAStalledReaderAndOnlyWhileAnotherWaits() {
    EmbeddedChannel slowReader = startResponse();
    EmbeddedChannel stalledReader = startResponse();
    OutputBudget.Account waiter = budget.openAccount(new EmbeddedChannel());
    budget.closeStalledConnections(0);
    budget.closeStalledConnections(OutputBudget.STALL_TIMEOUT_NANOS);
    assertThat(stalledReader.isOpen()).isTrue();
    assertThat(waiter.requestSpace(1000)).isTrue();
    assertThat(waiter.requestSpace(PAGE_BYTES)).isFalse();

    slowReader.unsafe().outboundBuffer().progress(1000);
    budget.closeStalledConnections(2 * OutputBudget.STALL_TIMEOUT_NANOS);

    assertThat(slowReader.isOpen()).isTrue();
    assertThat(stalledReader.isOpen()).isFalse();
    assertThat(waiter.requestSpace(PAGE_BYTES)).isTrue();
  }

  @Test
  void closesAnAbandonedResponseAlthoughNoneWaits() {
    EmbeddedChannel reader = startResponse();
    budget.closeStalledConnections(0);
    budget.closeStalledConnections(OutputBudget.ABANDON_TIMEOUT_NANOS - 1);
    assertThat(reader.isOpen()).isTrue();

    budget.closeStalledConnections(OutputBudget.ABANDON_TIMEOUT_NANOS);

    assertThat(reader.isOpen()).isFalse();
  }

  @Test
  void keepsAReaderWhoseProgressOnlyTheKernelSees() throws Exception {
    assumeTrue(Epoll.isAvailable());
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    try (var listener = new ServerSocket()) {
      listener.setReceiveBufferSize(4096);
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      Channel channel = EventLoops.createSocketChannel();
      channel.config().setOption(ChannelOption.SO_SNDBUF, PAGE_BYTES);
      group.register(channel).sync();
      channel.connect(listener.getLocalSocketAddress()).sync();
      try (Socket reader = listener.accept()) {
        OutputBudget.Account account = budget.openAccount(channel);
        account.chargeBytes(16 * PAGE_BYTES);
        var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(new byte[16 * PAGE_BYTES]));

        for (int tick = 0; tick < 4; tick++) {
          long nowNanos = tick * OutputBudget.STALL_TIMEOUT_NANOS;
          assertThat(reader.getInputStream().readNBytes(16 << 10)).hasSize(16 << 10);
          assertThat(account.requestSpace(PAGE_BYTES)).isFalse();
          group.submit(() -> budget.closeStalledConnections(nowNanos)).sync();
          assertThat(channel.isOpen()).isTrue();
        }
      }
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private EmbeddedChannel startResponse() {
    var channel = new EmbeddedChannel();
    OutputBudget.Account account = budget.openAccount(channel);
    account.chargeBytes(PAGE_BYTES);
    channel
        .write(Unpooled.wrappedBuffer(new byte[PAGE_BYTES]))
        .addListener(_ -> account.releaseBytes(PAGE_BYTES));
    channel.unsafe().outboundBuffer().addFlush();
    return channel;
  }
}
