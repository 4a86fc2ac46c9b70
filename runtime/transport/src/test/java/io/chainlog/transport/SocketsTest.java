package io.chainlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.platform.EventLoops;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.unix.IntegerUnixChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SocketsTest {
  private static final ChannelOption<Integer> TCP_RTO_MAX_MS =
      new IntegerUnixChannelOption("SocketsTest.TCP_RTO_MAX_MS", /* level= */ 6, /* optname= */ 44);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitsRetransmissionsToAClientThatHasDisappeared(boolean isHttp) throws Exception {
    assertThat(readAcceptedOption(isHttp, EpollChannelOption.TCP_USER_TIMEOUT)).isEqualTo(150_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void capsTheRetransmissionBackoffIfTheKernelCan(boolean isHttp) throws Exception {
    boolean isSupported = Files.exists(Path.of("/proc/sys/net/ipv4/tcp_rto_max_ms"));

    assertThat(readAcceptedOption(isHttp, TCP_RTO_MAX_MS)).isEqualTo(isSupported ? 1000 : -1);
  }

  /** Returns the value of {@code option} on an accepted socket, or -1 if the kernel lacks it. */
  private static int readAcceptedOption(boolean isHttp, ChannelOption<Integer> option)
      throws Exception {
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    try (var security = SecurityContext.loadContext(SecurityConfig.LOOPBACK_ONLY);
        var client = new Socket()) {
      var timeoutMs = new CompletableFuture<Integer>();
      Consumer<Channel> initializer =
          channel -> {
            try {
              timeoutMs.complete(channel.config().getOption(option));
            } catch (ChannelException unsupported) {
              timeoutMs.complete(-1);
            }
          };
      var sockets = new Sockets(security);
      var endpoint = new HostPort("127.0.0.1", findFreePort());
      var address = new ListenAddress(endpoint, endpoint);
      Channel listener =
          isHttp
              ? sockets.listenForHttp(address, group, initializer)
              : sockets.listenForClients(address, group, group, initializer);

      client.connect((InetSocketAddress) listener.localAddress());

      return timeoutMs.get(30, TimeUnit.SECONDS);
    } finally {
      group.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }

  private static int findFreePort() throws IOException {
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
