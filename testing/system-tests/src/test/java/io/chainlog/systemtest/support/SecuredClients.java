package io.chainlog.systemtest.support;

import io.chainlog.launcher.LocalProcess;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.Map;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** HTTP and Kafka clients of a cluster with TLS. */
public final class SecuredClients {
  private SecuredClients() {}

  public static Map<String, String> createKafkaSettings(Path authorityFile, String credential) {
    return Map.of(
        "security.protocol", "SASL_SSL",
        "ssl.truststore.type", "PEM",
        "ssl.truststore.location", authorityFile.toString(),
        "sasl.mechanism", "PLAIN",
        "sasl.jaas.config",
            "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"kafka\" password=\"%s\";"
                .formatted(credential));
  }

  /** Returns a POST with {@code body}, or a GET if that is null. */
  public static HttpRequest createRequest(
      LocalProcess server, String credential, String path, String body) {
    var request =
        HttpRequest.newBuilder(URI.create("https://" + server.getHttpAddress() + path))
            .header("Authorization", "Bearer " + credential)
            .timeout(Clusters.TIMEOUT);
    if (body != null) {
      request.POST(HttpRequest.BodyPublishers.ofString(body));
    }
    return request.build();
  }

  public static HttpClient createHttpClient(Path authorityFile)
      throws IOException, GeneralSecurityException {
    KeyStore authorities = KeyStore.getInstance(KeyStore.getDefaultType());
    authorities.load(null, null);
    try (var input = Files.newInputStream(authorityFile)) {
      authorities.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(authorities);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(context).build();
  }
}
