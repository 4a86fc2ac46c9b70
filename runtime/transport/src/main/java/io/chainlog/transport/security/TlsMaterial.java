package io.chainlog.transport.security;

import io.chainlog.platform.SecurityFileReader;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.Date;
import java.util.List;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** The certificates and the private key of a member directory at one time. */
final class TlsMaterial {
  private static final String TLS_VERSION = "TLSv1.3";

  /** The JDK keeps the sessions of clients without tickets on the heap. */
  private static final int MAX_HTTP_SESSION_COUNT = 256;

  final PrivateKey privateKey;
  final List<X509Certificate> certificateChain;
  final List<X509Certificate> trustedCertificates;

  /** Rejects gateways. */
  final X509TrustManager trustManager;

  final SslContext publicServerTls;
  final SslContext httpServerTls;

  /** Accepts gateways too, so each listener checks the {@link CertificateRole}. */
  final SslContext memberServerTls;

  final SslContext memberClientTls;

  TlsMaterial(
      Path directory, CertificateRole role, @Nullable String advertisedHost, CredentialClock clock)
      throws IOException {
    privateKey = SecurityFiles.readPrivateKey(directory.resolve(SecurityFiles.MEMBER_KEY));
    Path certificateFile = directory.resolve(SecurityFiles.MEMBER_CERTIFICATE);
    certificateChain = SecurityFileReader.readCertificates(certificateFile);
    checkCertificate(certificateFile, certificateChain.getFirst(), privateKey, clock);
    if (CertificateRole.getRole(certificateChain.getFirst()) != role) {
      throw new IOException(
          role == CertificateRole.GATEWAY
              ? certificateFile
                  + " is a member's certificate; write a gateway's directory with: chainlog certificate create --gateway"
              : certificateFile
                  + " is a gateway's certificate, which a node or controller cannot use");
    }
    trustedCertificates =
        SecurityFileReader.readCertificates(directory.resolve(SecurityFiles.CA_CERTIFICATE));
    trustManager = new MemberTrustManager(trustedCertificates, clock, /* acceptsGateways= */ false);
    var anyRoleTrust =
        new MemberTrustManager(trustedCertificates, clock, /* acceptsGateways= */ true);
    SslContextBuilder publicServer =
        SslContextBuilder.forServer(privateKey, certificateChain).protocols(TLS_VERSION, "TLSv1.2");
    publicServerTls = publicServer.build();
    // Netty's BoringSSL engine closes its output at the peer's close_notify, even in TLS 1.3.
    httpServerTls =
        publicServer.sslProvider(SslProvider.JDK).sessionCacheSize(MAX_HTTP_SESSION_COUNT).build();
    memberServerTls =
        SslContextBuilder.forServer(privateKey, certificateChain)
            .protocols(TLS_VERSION)
            .trustManager(new ReloadingTrustManager(() -> anyRoleTrust))
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    // The authority signs only this cluster, so host names add nothing. Gateways probe each other.
    memberClientTls =
        SslContextBuilder.forClient()
            .protocols(TLS_VERSION)
            .keyManager(privateKey, certificateChain)
            .trustManager(
                new ReloadingTrustManager(
                    () -> role == CertificateRole.GATEWAY ? anyRoleTrust : trustManager))
            .endpointIdentificationAlgorithm(null)
            .build();
    if (advertisedHost != null) {
      checkClientHandshake(certificateFile, advertisedHost);
    }
    checkHandshake(
        memberClientTls.newHandler(ByteBufAllocator.DEFAULT),
        memberServerTls,
        "members would reject " + certificateFile);
  }

  private void checkClientHandshake(Path certificateFile, String host) throws IOException {
    SslHandler clientTls =
        SslContextBuilder.forClient()
            .trustManager(trustedCertificates)
            .endpointIdentificationAlgorithm("HTTPS")
            .build()
            .newHandler(ByteBufAllocator.DEFAULT, host, 0);
    checkHandshake(
        clientTls,
        publicServerTls,
        "clients would reject %s for the advertised host %s".formatted(certificateFile, host));
  }

  /** Runs a handshake in memory, so that exactly its rules for names, usages and chains apply. */
  private static void checkHandshake(SslHandler clientTls, SslContext serverTls, String errorPrefix)
      throws IOException {
    var client = new EmbeddedChannel(clientTls);
    var server = new EmbeddedChannel(serverTls.newHandler(ByteBufAllocator.DEFAULT));
    try {
      while (!client.outboundMessages().isEmpty()) {
        server.writeInbound(client.<Object>readOutbound());
        while (!server.outboundMessages().isEmpty()) {
          client.writeInbound(server.<Object>readOutbound());
        }
      }
    } catch (DecoderException exception) {
      Throwable cause = exception;
      while (cause.getCause() != null) {
        cause = cause.getCause();
      }
      throw new IOException(errorPrefix + ": " + cause.getMessage(), exception);
    } finally {
      var _ = client.pipeline().close();
      var _ = server.pipeline().close();
      client.releaseOutbound();
      server.releaseOutbound();
    }
  }

  /** A reload between the replacement of the key and of the certificate must not take effect. */
  private static void checkCertificate(
      Path file, X509Certificate certificate, PrivateKey key, CredentialClock clock)
      throws IOException {
    try {
      clock.checkAtEitherTime(time -> certificate.checkValidity(Date.from(time)));
      var signature =
          Signature.getInstance(
              key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA");
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certificate.getPublicKey());
      if (!signature.verify(signed)) {
        throw new IOException(file + " does not match " + SecurityFiles.MEMBER_KEY);
      }
    } catch (GeneralSecurityException exception) {
      throw new IOException(file + " is unusable: " + exception, exception);
    }
  }
}
