package io.chainlog.client;

import io.chainlog.client.netty.NettyTransport;
import io.netty.handler.ssl.SslContext;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The TLS context of the current authorities. A change replaces the whole context, so that no
 * session of a removed authority is resumed. Thread-safe.
 */
final class SslContextCache {
  private final ClientOptions options;
  private @Nullable List<X509Certificate> authorities;
  private @Nullable SslContext context;

  SslContextCache(ClientOptions options) {
    this.options = options;
    authorities = options.getTrustedAuthorities();
    context = NettyTransport.createSslContext(authorities);
  }

  /** Returns null for plain text. */
  synchronized @Nullable SslContext findContext() {
    List<X509Certificate> current = options.getTrustedAuthorities();
    if (!Objects.equals(current, authorities)) {
      context = NettyTransport.createSslContext(current);
      authorities = current;
    }
    return context;
  }
}
