package io.chainlog.client.netty;

import io.chainlog.platform.EventLoops;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A runtime's event loops. */
public final class NettyTransport implements AutoCloseable {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;

  /**
   * BoringSSL would also offer X25519MLKEM768, which protects recorded traffic from a quantum
   * computer but makes a resumed handshake 2.7 times as expensive. {@code jdk.tls.namedGroups}
   * selects it; see journal/reconnect-storm.md.
   */
  private static final String[] NAMED_GROUPS = {"x25519", "secp256r1", "secp384r1"};

  private final EventLoopGroup group;
  private final List<EventLoop> eventLoops = new ArrayList<>();

  public NettyTransport(int threadCount) {
    group = EventLoops.createGroup("chainlog-client", threadCount);
    group.forEach(executor -> eventLoops.add((EventLoop) executor));
  }

  public List<EventLoop> getEventLoops() {
    return eventLoops;
  }

  public boolean isEventLoopThread() {
    for (EventLoop loop : eventLoops) {
      if (loop.inEventLoop()) {
        return true;
      }
    }
    return false;
  }

  /** Runs the queued tasks and closes all sockets. It waits for that except on an event loop. */
  @Override
  public void close() {
    var termination = group.shutdownGracefully(0, SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    if (!isEventLoopThread()) {
      termination.awaitUninterruptibly(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Creates a context with its own session cache, or returns null for plain text. */
  public static @Nullable SslContext createSslContext(@Nullable List<X509Certificate> authorities) {
    if (authorities == null) {
      return null;
    }
    try {
      return SslContextBuilder.forClient()
          .trustManager(authorities)
          .endpointIdentificationAlgorithm("HTTPS")
          .protocols("TLSv1.3")
          .sessionTimeout(TimeUnit.DAYS.toSeconds(1))
          .option(
              OpenSslContextOption.GROUPS,
              System.getProperty("jdk.tls.namedGroups") == null ? NAMED_GROUPS : null)
          .build();
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot use the trusted authorities: " + e.getMessage(), e);
    }
  }
}
