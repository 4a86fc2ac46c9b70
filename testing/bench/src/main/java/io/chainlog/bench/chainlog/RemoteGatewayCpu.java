package io.chainlog.bench.chainlog;

import io.chainlog.client.ClientOptions;
import io.chainlog.cluster.admin.GatewayStatus;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the CPU time of gateways on other machines from their metrics. */
final class RemoteGatewayCpu {
  private static final Duration TIMEOUT = Duration.ofMillis(300);
  private static final Pattern CPU_METRIC =
      Pattern.compile("(?m)^process_cpu_seconds_total ([0-9.eE+-]+)$");

  private final HttpClient client;
  private final List<HttpRequest> requests;
  private final Map<HttpRequest, Double> lastValues = new HashMap<>();
  private double totalS;

  /** Omits the gateways without an HTTP address. */
  RemoteGatewayCpu(List<GatewayStatus> gateways, ClientOptions options) {
    List<X509Certificate> authorities = options.getTrustedAuthorities();
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (authorities != null) {
      try {
        builder.sslContext(
            ((JdkSslContext)
                    SslContextBuilder.forClient()
                        .sslProvider(SslProvider.JDK)
                        .trustManager(authorities)
                        .build())
                .context());
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
    client = builder.build();
    requests =
        gateways.stream()
            .map(GatewayStatus::httpAddress)
            .filter(address -> !address.isEmpty())
            .map(
                address ->
                    HttpRequest.newBuilder(
                            URI.create(
                                (authorities == null ? "http://" : "https://")
                                    + address
                                    + "/metrics"))
                        .header("Authorization", "Bearer " + options.getCredential())
                        .timeout(Duration.ofSeconds(10))
                        .build())
            .toList();
    // The first scrape loads classes at both ends.
    var _ = startScrapes().join();
  }

  /** A gateway that does not answer in time is counted by a later call. */
  double fetchCpuS() {
    var _ =
        startScrapes().completeOnTimeout(false, TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
    synchronized (this) {
      return totalS;
    }
  }

  private CompletableFuture<Boolean> startScrapes() {
    return CompletableFuture.allOf(
            requests.stream()
                .map(
                    request ->
                        client
                            .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                            .thenAccept(response -> recordMetrics(request, response.body())))
                .toArray(CompletableFuture<?>[]::new))
        .handle((_, failure) -> failure == null);
  }

  private synchronized void recordMetrics(HttpRequest request, String text) {
    Matcher metric = CPU_METRIC.matcher(text);
    if (metric.find()) {
      double valueS = Double.parseDouble(metric.group(1));
      Double previousS = lastValues.put(request, valueS);
      // A restart resets the counter.
      totalS += previousS == null ? 0 : Math.max(0, valueS - previousS);
    }
  }
}
