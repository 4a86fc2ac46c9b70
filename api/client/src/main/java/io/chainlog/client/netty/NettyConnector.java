package io.chainlog.client.netty;

import io.chainlog.client.core.Connection;
import io.chainlog.client.core.ConnectionListener;
import io.chainlog.client.core.Connector;
import io.chainlog.platform.EventLoops;
import io.chainlog.protocol.Addresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the connections of one event loop, and writes each at most once per loop iteration. */
public final class NettyConnector implements Connector {
  private final @Nullable SslContext sslContext;
  private final EventLoop loop;
  private final EventLoopScheduler scheduler;
  private final List<NettyConnection> unflushedConnections = new ArrayList<>();
  private final Runnable flushTask = this::flushConnections;

  public NettyConnector(@Nullable SslContext sslContext, EventLoop loop) {
    this.sslContext = sslContext;
    this.loop = loop;
    scheduler = new EventLoopScheduler(loop);
  }

  @Override
  public Connection openConnection(String address, ConnectionListener listener) {
    var connection = new NettyConnection(this, listener);
    try {
      connection.attachChannel(connectChannel(Addresses.parseAddress(address), connection));
    } catch (IllegalArgumentException e) {
      connection.reportClose(e);
    }
    return connection;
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

  private ChannelFuture connectChannel(InetSocketAddress address, NettyConnection connection) {

    // The core's silence timeout covers the connection and TLS handshakes.
    return new Bootstrap()
        .group(loop)
        .channelFactory(EventLoops::createSocketChannel)
        .option(ChannelOption.TCP_NODELAY, true)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0)
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                if (sslContext != null) {
                  SslHandler tls =
                      sslContext.newHandler(
                          channel.alloc(), address.getHostString(), address.getPort());
                  tls.setHandshakeTimeoutMillis(0);
                  channel.pipeline().addLast(tls);
                }
                channel.pipeline().addLast(connection);
              }
            })
        .connect(address);
  }
}
