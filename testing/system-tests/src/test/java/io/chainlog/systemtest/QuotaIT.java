package io.chainlog.systemtest;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ClientRuntime;
import io.chainlog.client.LogName;
import io.chainlog.client.RelayedSender;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaLoad;
import io.chainlog.systemtest.support.SecuredClients;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.ClusterAuthority.IssuedCredential;
import io.chainlog.transport.security.Permissions;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Quotas through every protocol, with TLS. Each credential has 100 kB/s, and a burst of 100 kB. */
final class QuotaIT {
  private static final LogName LOG = new LogName("default", 0);

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Cli cli;
  private static HttpClient http;
  private static long nextRequestId;

  private final IssuedCredential credential;

  QuotaIT() throws Exception {
    credential = issueCredential();
  }

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 1, 1)
                .setControllerCount(1)
                .setSecure(true)
                .setServesKafka(true)
                .build());
    Path adminFile = Files.writeString(directory.resolve("admin.token"), issueAdminToken());
    cli =
        Cli.createCli(cluster)
            .withVariable("CHAINLOG_CA_FILE", getAuthorityFile().toString())
            .withVariable("CHAINLOG_CREDENTIAL_FILE", adminFile.toString());
    http = SecuredClients.createHttpClient(getAuthorityFile());
    cli.runCommand("quota set credential * 100kB").assertSuccess();
    Clusters.createWait("the quota at the head")
        .until(() -> postBatch(issueCredential(), "probe", 2000).statusCode() == 429);
  }

  @AfterAll
  static void killCluster() {
    http.close();
    cluster.close();
  }

  @Test
  void delaysANativeClientWithoutAResend() {
    try (ClientRuntime runtime = startRuntime()) {
      ChainlogClient client = runtime.createClient("native");
      long startNanos = System.nanoTime();
      IntStream.range(0, 50)
          .mapToObj(requestId -> client.append(LOG, requestId, new byte[10_000]))
          .toList()
          .forEach(result -> result.join().getOffsetOrThrow());

      // The burst and the last window are not waited for.
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isGreaterThan(Duration.ofSeconds(1));
      assertThat(runtime.getResendCount()).isZero();
    }
  }

  @Test
  void delaysAnHttpCallerBeforeItRefuses() throws Exception {
    long startNanos = System.nanoTime();
    String line = "{\"request_id\":0,\"payload\":\"%s\"}".formatted("x".repeat(250_000));
    assertThat(postBody(credential, "append-batch?log=0&client_id=http-slow", line).statusCode())
        .isEqualTo(200);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));

    HttpResponse<String> refusal = postBatch(credential, "http", 4000);
    assertThat(refusal.statusCode()).isEqualTo(429);
    assertThat(refusal.headers().firstValueAsLong("retry-after").orElseThrow()).isBetween(2L, 20L);
    assertThat(refusal.body().lines().findFirst().orElseThrow()).contains("acknowledged");
    assertThat(refusal.body().lines().toList().getLast())
        .contains("refused", "QUOTA_EXCEEDED", credential.claims().id());

    assertThat(postBatch(credential, "http-light", 1).statusCode())
        .as("another client id")
        .isEqualTo(200);
    assertThat(postBatch(issueCredential(), "http", 1).statusCode())
        .as("another credential")
        .isEqualTo(200);
  }

  @Test
  void throttlesAKafkaProducerAndNamesItInStatusAndMetrics() throws Exception {
    String credentialId = credential.claims().id();
    try (KafkaProducer<byte[], byte[]> producer = createProducer("truck\\7")) {
      var record = new ProducerRecord<byte[], byte[]>(LOG.topic(), new byte[300_000]);
      waitWhileSending(
          () -> producer.send(record).get(),
          () ->
              assertThat(cli.runCommand("cluster status").output())
                  .containsPattern("truck\\\\7#\\d+ +" + credentialId + " +default/0 .* yes"));
      waitWhileSending(
          () -> producer.send(record).get(),
          () ->
              assertThat(fetchMetrics())
                  .contains("chainlog_sender_throttled{client_id=\"truck\\\\7#")
                  .contains("credential=\"" + credentialId));

      assertThat(KafkaLoad.readMetric(producer, "produce-throttle-time-max")).isGreaterThan(1000);
      assertThat(KafkaLoad.readMetric(producer, "record-retry-total")).isZero();
    }
  }

  @Test
  void letsOnlyARelayNameAnotherCredential() {
    try (ClientRuntime runtime =
        ClientRuntime.start(
            cluster
                .createClientOptions()
                .setCredential(credential.token())
                .setAppendTimeout(Duration.ofSeconds(2))
                .build())) {
      ChainlogClient client =
          runtime.createClient("impostor").withSender(new RelayedSender("other"));

      assertThat(client.append(LOG, 0, new byte[1]).join().isAcknowledged()).isFalse();
    }
  }

  @Test
  void listsChecksAndDeletesQuotas() {
    cli.runCommand("quota set client-id sorter-* 2MB").assertSuccess();
    assertThat(cli.runCommand("quota list").output())
        .containsPattern("client-id +sorter-\\* +2.0 MB/s");
    cli.runCommand("quota delete client-id sorter-*").assertSuccess();
    assertThat(cli.runCommand("quota list --json").parseJsonLines())
        .singleElement()
        .satisfies(quota -> assertThat(quota.get("bytes_per_second").asLong()).isEqualTo(100_000));

    cli.runCommand("quota delete client-id sorter-*").assertFailure("has no quota");
    cli.runCommand("quota set topic missing 1MB").assertFailure("does not exist");
    cli.runCommand("quota set client-id truck#1 1MB").assertFailure("use 'truck'");
  }

  /** A sender is listed only while it sends, and a status call may take longer than its pause. */
  private static void waitWhileSending(Callable<?> sender, ThrowingRunnable assertion) {
    Clusters.createWait("the throttled sender")
        .untilAsserted(
            () -> {
              sender.call();
              assertion.run();
            });
  }

  private ClientRuntime startRuntime() {
    return ClientRuntime.start(
        cluster.createClientOptions().setCredential(credential.token()).build());
  }

  private static IssuedCredential issueCredential() throws Exception {
    return ClusterAuthority.openAuthority(cluster.getAuthorityDirectory())
        .issueCredential(
            new Permissions(Set.of(Permissions.Action.APPEND), List.of("*"), "*"),
            Duration.ofHours(1));
  }

  private static Path getAuthorityFile() {
    return cluster.getAuthorityDirectory().resolve("ca.crt");
  }

  /** Posts {@code lineCount} new entries of 1 kB. */
  private static HttpResponse<String> postBatch(
      IssuedCredential caller, String clientId, int lineCount) throws Exception {
    String body =
        IntStream.range(0, lineCount)
            .mapToObj(
                _ ->
                    "{\"request_id\":%d,\"payload\":\"%s\"}"
                        .formatted(nextRequestId++, "x".repeat(1000)))
            .collect(joining("\n"));
    return postBody(caller, "append-batch?log=0&client_id=" + clientId, body);
  }

  private static HttpResponse<String> postBody(IssuedCredential caller, String target, String body)
      throws Exception {
    return sendRequest(caller.token(), "/v1/topics/default/" + target, body);
  }

  private static String issueAdminToken() throws Exception {
    return ClusterAuthority.openAuthority(cluster.getAuthorityDirectory())
        .issueCredential(Permissions.UNRESTRICTED, Duration.ofHours(1))
        .token();
  }

  private static String fetchMetrics() throws Exception {
    return sendRequest(issueAdminToken(), "/metrics", null).body();
  }

  private static HttpResponse<String> sendRequest(String token, String path, String body)
      throws Exception {
    return http.send(
        SecuredClients.createRequest(cluster.getNodes().getFirst(), token, path, body),
        HttpResponse.BodyHandlers.ofString());
  }

  private KafkaProducer<byte[], byte[]> createProducer(String userName) {
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            cluster.getKafkaBootstrap(),
            "security.protocol",
            "SASL_SSL",
            "ssl.truststore.type",
            "PEM",
            "ssl.truststore.location",
            getAuthorityFile().toString(),
            "sasl.mechanism",
            "PLAIN",
            "sasl.jaas.config",
            "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"%s\" password=\"%s\";"
                .formatted(userName.replace("\\", "\\\\"), credential.token())),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }
}
