package io.chainlog.transport;

import io.chainlog.platform.EventLoops;
import io.chainlog.platform.RetransmissionTimeouts;
import io.chainlog.transport.security.SecurityContext;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** TCP listeners and connections. TLS is in each pipeline before its initializer runs. */
public final class Sockets {
  private static final int CONNECT_TIMEOUT_MS = 1000;

  /** Linux lowers this to {@code net.core.somaxconn}. */
  private static final int ACCEPT_BACKLOG = 65_535;

  /**
   * Closes an outgoing connection whose data stays unacknowledged. Otherwise TCP's exponential
   * backoff would keep it silent for long after a partition has healed.
   */
  private static final int UNACKNOWLEDGED_DATA_TIMEOUT_MS = 1500;

  /** One lost packet between members stalls a chain for this long. The kernel needs two ticks. */
  private static final int MEMBER_RETRANSMISSION_MS = 12;

  private static final int KEEPALIVE_IDLE_SECONDS = 60;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;

  /**
   * Closes an accepted connection whose peer takes no data. TCP sends no keepalive probe while it
   * retransmits a heartbeat or a response, which it does for 15 minutes.
   */
  private static final int SILENT_PEER_TIMEOUT_MS = 150_000;

  /**
   * Without this limit the kernel queues megabytes, so that a backlog is invisible to the node and
   * a replay goes on using the link after it was slowed. A lower one leaves a busy link idle
   * whenever its thread is a few milliseconds late.
   */
  private static final long MAX_UNSENT_BYTES = 512 << 10;

  private final SecurityContext security;

  public Sockets(SecurityContext security) {
    this.security = security;
  }

  public SecurityContext getSecurity() {
    return security;
  }

  /** Listens for servers with a certificate of the cluster. The caller checks its role. */
  public Channel listenForMembers(
      ListenAddress address, EventLoopGroup group, Consumer<Channel> initializer)
      throws IOException {
    var limiter = new HandshakeLimiter();
    return bindListener(
        address,
        group,
        group,
        shortenRetransmissions(MEMBER_RETRANSMISSION_MS)
            .andThen(security::addMemberServerTls)
            .andThen(channel -> limitHandshake(limiter, channel)),
        initializer);
  }

  /** Listens for clients, which authenticate with a credential after the TLS handshake. */
  public Channel listenForClients(
      ListenAddress address,
      EventLoopGroup acceptGroup,
      EventLoopGroup workerGroup,
      Consumer<Channel> initializer)
      throws IOException {
    return bindListener(
        address,
        acceptGroup,
        workerGroup,
        shortenRetransmissions(RetransmissionTimeouts.CLIENT_LINK_MINIMUM_MS)
            .andThen(RetransmissionTimeouts::limitBackoff)
            .andThen(security::addPublicServerTls),
        initializer);
  }

  /** Listens for HTTP clients, which may close their sending side and still get responses. */
  public Channel listenForHttp(
      ListenAddress address, EventLoopGroup group, Consumer<Channel> initializer)
      throws IOException {
    return bindListener(
        address,
        group,
        group,
        shortenRetransmissions(RetransmissionTimeouts.CLIENT_LINK_MINIMUM_MS)
            .andThen(RetransmissionTimeouts::limitBackoff)
            .andThen(security::addHttpServerTls),
        initializer);
  }

  /** Connects to a node or controller. It never blocks {@code loop}, even to resolve a name. */
  public ChannelFuture connectToMember(
      HostPort address, EventLoop loop, Consumer<Channel> initializer) {
    var bootstrap = new Bootstrap();
    if (Epoll.isAvailable()) {
      bootstrap.option(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MS);
    }
    return bootstrap
        .group(loop)
        .channelFactory(EventLoops::createSocketChannel)
        .resolver(NonBlockingResolverGroup.INSTANCE)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
        .handler(
            createInitializer(
                shortenRetransmissions(MEMBER_RETRANSMISSION_MS)
                    .andThen(security::addMemberClientTls),
                initializer))
        .connect(InetSocketAddress.createUnresolved(address.host(), address.port()));
  }

  /**
   * Gives an accepted connection that carries this node's messages the timeout of an outgoing one.
   */
  public static void limitUnacknowledgedTime(Channel channel) {
    if (Epoll.isAvailable()) {
      channel
          .config()
          .setOption(EpollChannelOption.TCP_USER_TIMEOUT, UNACKNOWLEDGED_DATA_TIMEOUT_MS);
    }
  }

  /**
   * Lets a TCP ACK on a connection to a peer port wait 40 ms for data to carry it. The kernel keeps
   * that delay below the socket's least retransmission timeout. Both ends must call this.
   */
  public static void allowDelayedAcks(Channel channel) {
    RetransmissionTimeouts.setMinimum(channel, RetransmissionTimeouts.CLIENT_LINK_MINIMUM_MS);
  }

  /**
   * Moves a connection to {@code loop}, and runs {@code action} there before its next read unless
   * it has closed.
   */
  public static void moveChannel(Channel channel, EventLoop loop, Runnable action) {
    ChannelPromise registration =
        new DefaultChannelPromise(channel, loop)
            .addListener(
                result -> {
                  if (result.isSuccess() && channel.isActive()) {
                    action.run();
                  }
                });
    var _ =
        channel
            .deregister()
            .addListener(
                _ -> {
                  var _ = loop.register(registration);
                });
  }

  private Channel bindListener(
      ListenAddress address,
      EventLoopGroup acceptGroup,
      EventLoopGroup workerGroup,
      Consumer<Channel> linkInitializer,
      Consumer<Channel> initializer)
      throws IOException {
    address.checkExposure(security.getConfig());
    var bootstrap = new ServerBootstrap();
    if (Epoll.isAvailable()) {
      bootstrap.childOption(EpollChannelOption.TCP_USER_TIMEOUT, SILENT_PEER_TIMEOUT_MS);
    }
    ChannelFuture bound =
        bootstrap
            .group(acceptGroup, workerGroup)
            .channelFactory(EventLoops::createServerSocketChannel)
            .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(createInitializer(linkInitializer, initializer))
            .bind(address.bind().resolveHost(), address.bind().port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on " + address.bind() + ": " + bound.cause().getMessage(), bound.cause());
    }
    return bound.channel();
  }

  private static void limitHandshake(HandshakeLimiter limiter, Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null) {
      limiter.addConnection(
          channel,
          () -> {
            var _ = channel.close();
          });
      var _ = tls.handshakeFuture().addListener(_ -> limiter.removeConnection(channel));
    }
  }

  private static Consumer<Channel> shortenRetransmissions(int timeoutMs) {
    return channel -> RetransmissionTimeouts.setMinimum(channel, timeoutMs);
  }

  private static ChannelHandler createInitializer(
      Consumer<Channel> linkInitializer, Consumer<Channel> initializer) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        channel.config().setAllocator(PooledByteBufAllocator.DEFAULT);
        // Keepalive frees the descriptor of a remote host that disappeared without a FIN.
        channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
        if (Epoll.isAvailable()) {
          channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
          channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
          channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
        }
        linkInitializer.accept(channel);
        initializer.accept(channel);
      }
    };
  }
}
