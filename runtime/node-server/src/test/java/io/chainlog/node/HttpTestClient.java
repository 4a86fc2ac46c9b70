package io.chainlog.node;

import io.chainlog.transport.security.SecurityContext;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.time.Duration;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** The JDK's HTTP client, aimed at one node of a {@link TestCluster}. */
final class HttpTestClient implements AutoCloseable {
  String credential = "";
  private final HttpClient client;
  private final String baseUrl;

  HttpTestClient(TestCluster cluster, String nodeId) throws GeneralSecurityException {
    SecurityContext security = cluster.security;
    HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
    if (security.getConfig().isEnabled()) {
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, new TrustManager[] {security.createTrustManager()}, null);
      builder.sslContext(tls);
    }
    client = builder.build();
    baseUrl =
        (security.getConfig().isEnabled() ? "https://" : "http://")
            + cluster.configs.get(nodeId).httpAddress().bind();
  }

  Socket openTlsSocket() throws IOException {
    URI address = URI.create(baseUrl);
    return client
        .sslContext()
        .getSocketFactory()
        .createSocket(address.getHost(), address.getPort());
  }

  /** Returns the status code, a space and the body without its last line feed. */
  String sendGet(String path) throws IOException, InterruptedException {
    return formatResponse(sendGet(path, HttpResponse.BodyHandlers.ofString()));
  }

  <T> HttpResponse<T> sendGet(String path, HttpResponse.BodyHandler<T> handler)
      throws IOException, InterruptedException {
    return client.send(createRequest(path).build(), handler);
  }

  String sendPost(String path, String body) throws IOException, InterruptedException {
    return sendPost(path, body.getBytes(StandardCharsets.UTF_8));
  }

  String sendPost(String path, byte[] body) throws IOException, InterruptedException {
    HttpRequest request =
        createRequest(path).POST(HttpRequest.BodyPublishers.ofByteArray(body)).build();
    return formatResponse(client.send(request, HttpResponse.BodyHandlers.ofString()));
  }

  @Override
  public void close() {
    client.shutdownNow();
  }

  private HttpRequest.Builder createRequest(String path) {
    var builder = HttpRequest.newBuilder(URI.create(baseUrl + path)).timeout(Duration.ofMinutes(1));
    return credential.isEmpty() ? builder : builder.header("Authorization", "Bearer " + credential);
  }

  private static String formatResponse(HttpResponse<String> response) {
    return response.statusCode() + " " + response.body().stripTrailing();
  }
}
