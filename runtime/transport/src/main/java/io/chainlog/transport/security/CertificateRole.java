package io.chainlog.transport.security;

import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.regex.Pattern;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;

/** What a certificate of the cluster's authority allows, which its subject states. */
public enum CertificateRole {
  /** A node or a controller. Every subject but that of a gateway means this. */
  MEMBER,

  /** May follow the chain table, and append and read for its clients. */
  GATEWAY;

  static final X500Principal GATEWAY_SUBJECT = new X500Principal("CN=chainlog gateway");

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
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    try {
      return tls == null
          ? MEMBER
          : getRole((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException exception) {
      throw new IllegalStateException("no certificate from " + channel.remoteAddress(), exception);
    }
  }
}
