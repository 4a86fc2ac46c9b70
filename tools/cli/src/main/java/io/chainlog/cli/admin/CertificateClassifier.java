package io.chainlog.cli.admin;

import io.chainlog.transport.security.ClusterAuthority;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;

/**
 * Decides from its certificate whether a TLS server may be a node. It accepts every server, so no
 * secret may be sent. It compares only names, because a node with an invalid certificate counts
 * too.
 */
final class CertificateClassifier implements X509TrustManager {
  private final List<X500Principal> authorityNames;
  private boolean mayBeNode;

  /** {@code authorities} is empty for a cluster without TLS. */
  CertificateClassifier(List<X509Certificate> authorities) {
    authorityNames = authorities.stream().map(X509Certificate::getSubjectX500Principal).toList();
    // A node's handshake can time out before its certificate arrives.
    mayBeNode = !authorities.isEmpty();
  }

  boolean mayBeNode() {
    return mayBeNode;
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType) {
    mayBeNode =
        chain[0].getSubjectX500Principal().equals(ClusterAuthority.MEMBER_SUBJECT)
            || Stream.of(chain)
                .map(X509Certificate::getIssuerX500Principal)
                .anyMatch(authorityNames::contains);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("only server certificates are classified");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }
}
