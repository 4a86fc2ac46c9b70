package io.chainlog.transport.security;

import io.netty.handler.ssl.ResumableX509ExtendedTrustManager;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.function.Supplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import javax.net.ssl.X509TrustManager;

/**
 * Verifies a member's certificate against the current authorities, without its host names.
 *
 * <p>A resumed session has no certificate exchange, and could outlive the certificate. The handlers
 * of Netty's contexts verify it again. For any other user, a verified session is not resumable.
 */
final class ReloadingTrustManager extends X509ExtendedTrustManager
    implements ResumableX509ExtendedTrustManager {
  private static final String TLS_1_3_AUTH_TYPE = "UNKNOWN";

  private final Supplier<X509TrustManager> delegate;
  private final boolean preventsResumption;

  ReloadingTrustManager(Supplier<X509TrustManager> delegate) {
    this(delegate, /* preventsResumption= */ false);
  }

  ReloadingTrustManager(Supplier<X509TrustManager> delegate, boolean preventsResumption) {
    this.delegate = delegate;
    this.preventsResumption = preventsResumption;
  }

  @Override
  public void resumeClientTrusted(X509Certificate[] chain, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, TLS_1_3_AUTH_TYPE);
  }

  @Override
  public void resumeServerTrusted(X509Certificate[] chain, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, TLS_1_3_AUTH_TYPE);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.get().getAcceptedIssuers();
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.get().checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
    if (preventsResumption) {
      engine.getHandshakeSession().invalidate();
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.get().checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkServerTrusted(chain, authType);
  }
}
