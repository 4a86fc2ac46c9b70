package io.chainlog.transport.security;

import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** Verifies certificates at the times of {@link CredentialClock#checkAtEitherTime}. */
final class MemberTrustManager implements X509TrustManager {
  private final List<X509Certificate> authorities;
  private final CredentialClock clock;
  private final boolean acceptsGateways;

  MemberTrustManager(
      List<X509Certificate> authorities, CredentialClock clock, boolean acceptsGateways) {
    this.acceptsGateways = acceptsGateways;
    this.authorities = authorities;
    this.clock = clock;
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authorities.toArray(X509Certificate[]::new);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    clock.checkAtEitherTime(time -> createVerifier(time).checkClientTrusted(chain, authType));
    checkRole(chain[0]);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    clock.checkAtEitherTime(time -> createVerifier(time).checkServerTrusted(chain, authType));
    checkRole(chain[0]);
  }

  private void checkRole(X509Certificate certificate) throws CertificateException {
    if (!acceptsGateways && CertificateRole.getRole(certificate) == CertificateRole.GATEWAY) {
      throw new CertificateException(
          "a gateway's certificate is not valid for a node or controller");
    }
  }

  private X509TrustManager createVerifier(Instant time) throws CertificateException {
    try {
      var parameters =
          new PKIXBuilderParameters(
              authorities.stream()
                  .map(authority -> new TrustAnchor(authority, null))
                  .collect(Collectors.toSet()),
              null);
      parameters.setRevocationEnabled(false);
      parameters.setDate(Date.from(time));
      var factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException exception) {
      throw new CertificateException(
          SecurityFiles.CA_CERTIFICATE + " is unusable: " + exception, exception);
    }
  }
}
