package io.chainlog.client.netty;

import io.netty.handler.ssl.SslContext;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The TLS context of the current authorities. A change replaces the whole context, so that no
 * session of a removed authority is resumed. Thread-safe.
 */
public final class SslContextCache {
  private final Supplier<@Nullable List<X509Certificate>> authoritySource;
  private @Nullable List<X509Certificate> authorities;
  private @Nullable SslContext context;

  public SslContextCache(Supplier<@Nullable List<X509Certificate>> authoritySource) {
    this.authoritySource = authoritySource;
    authorities = authoritySource.get();
    context = NettyTransport.createSslContext(authorities);
  }

  /** Returns null for plain text. */
  public synchronized @Nullable SslContext findContext() {
    List<X509Certificate> current = authoritySource.get();
    if (!Objects.equals(current, authorities)) {
      context = NettyTransport.createSslContext(current);
      authorities = current;
    }
    return context;
  }
}
