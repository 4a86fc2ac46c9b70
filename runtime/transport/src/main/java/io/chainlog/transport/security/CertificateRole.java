package io.chainlog.transport.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/** What a certificate of the cluster's authority allows, which its subject states. */
public enum CertificateRole {
  /** A node or a controller. Every subject but that of a gateway means this. */
  MEMBER,

  /**
   * May follow the chain table, and append and read for its clients within a {@link GatewayScope}.
   */
  GATEWAY;

  /** Also matches a subject to which another tool has added attributes. */
  private static final Pattern GATEWAY_NAME =
      Pattern.compile("(^|[,+])cn=chainlog gateway($|[,+])");

  static CertificateRole getRole(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName(X500Principal.CANONICAL);
    return GATEWAY_NAME.matcher(subject).find() ? GATEWAY : MEMBER;
  }

  /**
   * Returns the role at the other end of a connection between servers that has received data.
   * Without TLS it is {@link #MEMBER}.
   */
  public static CertificateRole getRemoteRole(Channel channel) {
    X509Certificate certificate = findRemoteCertificate(channel);
    return certificate == null ? MEMBER : getRole(certificate);
  }

  /** Returns the rights of the server at the other end of such a connection. */
  public static Credential getRemoteCredential(Channel channel) {
    X509Certificate certificate = findRemoteCertificate(channel);
    return certificate == null || getRole(certificate) == MEMBER
        ? Credential.UNRESTRICTED
        : Credential.createGatewayCredential(GatewayScope.readScope(certificate));
  }

  private static @Nullable X509Certificate findRemoteCertificate(Channel channel) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null
          ? null
          : (X509Certificate) tls.engine().getSession().getPeerCertificates()[0];
    } catch (SSLPeerUnverifiedException exception) {
      throw new IllegalStateException("no certificate from " + channel.remoteAddress(), exception);
    }
  }
}
