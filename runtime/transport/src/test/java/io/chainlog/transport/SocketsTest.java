package io.chainlog.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.platform.EventLoops;
import io.chainlog.transport.security.SecurityConfig;
import io.chainlog.transport.security.SecurityContext;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SocketsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void limitsRetransmissionsToAClientThatHasDisappeared(boolean isHttp) throws Exception {
    EventLoopGroup group = EventLoops.createGroup("test", 1);
    try (var security = SecurityContext.loadContext(SecurityConfig.LOOPBACK_ONLY);
        var client = new Socket()) {
      var timeoutMs = new CompletableFuture<Integer>();
      Consumer<Channel> initializer =
          channel ->
              timeoutMs.complete(channel.config().getOption(EpollChannelOption.TCP_USER_TIMEOUT));
      var sockets = new Sockets(security);
      var endpoint = new HostPort("127.0.0.1", findFreePort());
      var address = new ListenAddress(endpoint, endpoint);
      Channel listener =
          isHttp
              ? sockets.listenForHttp(address, group, initializer)
              : sockets.listenForClients(address, group, group, initializer);

      client.connect((InetSocketAddress) listener.localAddress());

      assertThat(timeoutMs.get(30, TimeUnit.SECONDS)).isEqualTo(150_000);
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
