package io.chainlog.transport.security;

import io.chainlog.platform.SecurityFileReader;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The certificates and the private key of a member directory at one time. */
final class TlsMaterial {
  private static final String TLS_VERSION = "TLSv1.3";

  final PrivateKey privateKey;
  final List<X509Certificate> certificateChain;
  final List<X509Certificate> trustedCertificates;
  final X509TrustManager trustManager;
  final SslContext publicServerTls;
  final SslContext memberServerTls;
  final SslContext memberClientTls;

  TlsMaterial(Path directory) throws IOException {
    privateKey = SecurityFiles.readPrivateKey(directory.resolve(SecurityFiles.MEMBER_KEY));
    Path certificateFile = directory.resolve(SecurityFiles.MEMBER_CERTIFICATE);
    certificateChain = SecurityFileReader.readCertificates(certificateFile);
    checkCertificate(certificateFile, certificateChain.getFirst(), privateKey);
    trustedCertificates =
        SecurityFileReader.readCertificates(directory.resolve(SecurityFiles.CA_CERTIFICATE));
    trustManager = createTrustManager(trustedCertificates);
    publicServerTls =
        SslContextBuilder.forServer(privateKey, certificateChain)
            .protocols(TLS_VERSION, "TLSv1.2")
            .build();
    memberServerTls =
        SslContextBuilder.forServer(privateKey, certificateChain)
            .protocols(TLS_VERSION)
            .trustManager(trustedCertificates)
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    // The authority signs members only, so its signature is the proof; host names add nothing.
    memberClientTls =
        SslContextBuilder.forClient()
            .protocols(TLS_VERSION)
            .keyManager(privateKey, certificateChain)
            .trustManager(trustedCertificates)
            .endpointIdentificationAlgorithm(null)
            .build();
  }

  private static X509TrustManager createTrustManager(List<X509Certificate> authorities)
      throws IOException {
    try {
      var store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (int index = 0; index < authorities.size(); index++) {
        store.setCertificateEntry("authority-" + index, authorities.get(index));
      }
      var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException exception) {
      throw new IOException(SecurityFiles.CA_CERTIFICATE + " is unusable: " + exception, exception);
    }
  }

  /** A reload between the replacement of the key and of the certificate must not take effect. */
  private static void checkCertificate(Path file, X509Certificate certificate, PrivateKey key)
      throws IOException {
    try {
      certificate.checkValidity();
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
