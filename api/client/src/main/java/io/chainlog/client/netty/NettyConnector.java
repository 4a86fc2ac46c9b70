package io.chainlog.client.netty;

import io.chainlog.client.core.Connection;
import io.chainlog.client.core.ConnectionListener;
import io.chainlog.client.core.Connector;
import io.chainlog.platform.EventLoops;
import io.chainlog.platform.RetransmissionTimeouts;
import io.chainlog.protocol.Addresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Opens the connections of one event loop, and writes each at most once per loop iteration. */
public final class NettyConnector implements Connector {
  private final Supplier<@Nullable SslContext> sslContexts;
  private final HostResolver resolver;

  /** For each address whose name has several IP addresses, the index of the next one to try. */
  private final Map<InetSocketAddress, Integer> addressIndexes = new HashMap<>();

  private final EventLoop loop;
  private final NettyScheduler scheduler;
  private final List<NettyConnection> unflushedConnections = new ArrayList<>();
  private final Runnable flushTask = this::flushConnections;

  public NettyConnector(Supplier<@Nullable SslContext> sslContexts, EventLoop loop) {
    this(sslContexts, loop, HostResolver.SYSTEM);
  }

  NettyConnector(
      Supplier<@Nullable SslContext> sslContexts, EventLoop loop, HostResolver resolver) {
    this.resolver = resolver;
    this.sslContexts = sslContexts;
    this.loop = loop;
    scheduler = new NettyScheduler(loop);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The callback handles both outcomes.
  public Connection openConnection(String address, ConnectionListener listener) {
    var connection = new NettyConnection(this, listener);
    try {
      InetSocketAddress target = Addresses.parseAddress(address);
      var answer = resolver.resolveHost(target.getHostString());
      Executor executor = answer.isDone() ? Runnable::run : this::runLater;
      answer.whenCompleteAsync(
          (hosts, failure) -> {
            if (failure != null) {
              connection.reportClose(failure);
            } else if (!connection.isClosed()) {
              connectChannel(target, hosts, connection);
            }
          },
          executor);
    } catch (IllegalArgumentException e) {
      connection.reportClose(e);
    }
    return connection;
  }

  @Override
  @SuppressWarnings(
      "FutureReturnValueIgnored") // A connection repeats a failed lookup, and reports it.
  public void prepareAddress(String address) {
    try {
      resolver.resolveHost(Addresses.parseAddress(address).getHostString());
    } catch (IllegalArgumentException e) {
      // A connection to this address reports its form.
    }
  }

  void runLater(Runnable task) {
    scheduler.schedule(0, task);
  }

  void requestFlush(NettyConnection connection) {
    if (unflushedConnections.isEmpty()) {
      runLater(flushTask);
    }
    unflushedConnections.add(connection);
  }

  private void flushConnections() {
    unflushedConnections.forEach(NettyConnection::flushRequests);
    unflushedConnections.clear();
  }

  /** Each attempt takes the next IP address, and one that connects is tried first from then on. */
  private void connectChannel(
      InetSocketAddress target, List<InetAddress> hosts, NettyConnection connection) {
    int index = addressIndexes.getOrDefault(target, 0) % hosts.size();
    if (hosts.size() > 1) {
      addressIndexes.put(target, index + 1);
    }
    // The core's timeouts cover the TCP and TLS handshakes.
    ChannelFuture connectFuture =
        new Bootstrap()
            .group(loop)
            .channelFactory(EventLoops::createSocketChannel)
            .disableResolver()
            .option(ChannelOption.TCP_NODELAY, true)
            // A closed connection's requests are abandoned. A reset discards the unsent ones, and
            // takes one packet instead of six.
            .option(ChannelOption.SO_LINGER, 0)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
            .handler(connection)
            .connect(hosts.get(index), target.getPort());
    connection.attachChannel(
        connectFuture,
        channel -> {
          addressIndexes.replace(target, index);
          if (RetransmissionTimeouts.limitBackoff(channel)) {
            RetransmissionTimeouts.setMinimum(
                channel, RetransmissionTimeouts.CLIENT_LINK_MINIMUM_MS);
          }
          startTls(channel, target);
        });
  }

  /** Runs only for a connected socket, so that a refused attempt costs no TLS engine. */
  private void startTls(Channel channel, InetSocketAddress target) {
    SslContext sslContext = sslContexts.get();
    if (sslContext != null) {
      SslHandler tls =
          sslContext.newHandler(channel.alloc(), target.getHostString(), target.getPort());
      tls.setHandshakeTimeoutMillis(0);
      channel.pipeline().addFirst(tls);
    }
  }
}
