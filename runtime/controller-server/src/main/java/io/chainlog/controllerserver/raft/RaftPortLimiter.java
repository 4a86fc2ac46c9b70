package io.chainlog.controllerserver.raft;

import io.chainlog.transport.HandshakeLimiter;
import java.net.SocketAddress;
import java.util.Objects;
import org.apache.ratis.thirdparty.io.grpc.Attributes;
import org.apache.ratis.thirdparty.io.grpc.Grpc;
import org.apache.ratis.thirdparty.io.grpc.ServerTransportFilter;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.netty.channel.Channel;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelHandlerContext;
import org.apache.ratis.thirdparty.io.netty.channel.ChannelInboundHandlerAdapter;
import org.apache.ratis.thirdparty.io.netty.channel.EventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.ServerChannel;
import org.apache.ratis.thirdparty.io.netty.channel.nio.NioEventLoopGroup;
import org.apache.ratis.thirdparty.io.netty.channel.socket.nio.NioServerSocketChannel;
import org.apache.ratis.thirdparty.io.netty.util.concurrent.DefaultThreadFactory;

/** Applies a {@link HandshakeLimiter} to the gRPC server, which has no limit of connections. */
final class RaftPortLimiter extends ServerTransportFilter {
  /**
   * gRPC takes a channel factory only with event loops. Like its own, this one serves the whole
   * process. With a single thread, accepting cannot outpace closing.
   */
  private static final EventLoopGroup GROUP =
      new NioEventLoopGroup(1, new DefaultThreadFactory("raft-server", /* daemon= */ true));

  private final HandshakeLimiter limiter = new HandshakeLimiter();

  private RaftPortLimiter() {}

  static NettyServerBuilder limitHandshakes(NettyServerBuilder builder) {
    var portLimiter = new RaftPortLimiter();
    return builder
        .bossEventLoopGroup(GROUP)
        .workerEventLoopGroup(GROUP)
        .channelFactory(portLimiter::createServerChannel)
        .addTransportFilter(portLimiter);
  }

  /** Follows the TLS handshake. */
  @Override
  public Attributes transportReady(Attributes attributes) {
    limiter.removeConnection(
        Objects.requireNonNull(attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)));
    return attributes;
  }

  private ServerChannel createServerChannel() {
    var server = new NioServerSocketChannel();
    server
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object accepted) {
                context.fireChannelRead(accepted);
                trackConnection((Channel) accepted);
              }
            });
    return server;
  }

  private void trackConnection(Channel channel) {
    SocketAddress address = channel.remoteAddress();
    if (address != null) {
      limiter.addConnection(
          address,
          () -> {
            var _ = channel.close();
          });
      var _ = channel.closeFuture().addListener(_ -> limiter.removeConnection(address));
    }
  }
}
