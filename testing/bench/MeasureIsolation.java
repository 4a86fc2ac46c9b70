import module java.base;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ClientOptions;
import io.chainlog.client.LogName;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.transport.security.ClusterAuthority;
import io.chainlog.transport.security.Permissions;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** The clients of {@code measure-isolation}. Each has its own credential, and uses TLS. */
final class MeasureIsolation {
  static final int LOG_COUNT = 3;
  static final int LIGHT_APPENDS_PER_SECOND = 100;
  static final int WARM_UP_SECONDS = 3;
  static final byte[] LIGHT_PAYLOAD = new byte[1000];

  /** Starts an append, whose future tells whether it was acknowledged. */
  interface Appender {
    CompletableFuture<Boolean> startAppend(int index);
  }

  LocalCluster cluster;

  /**
   * Takes the cluster's directory, the seconds to measure, and {@code start}, {@code light} or a
   * flood's name.
   */
  void main(String[] arguments) throws Exception {
    if (arguments[2].equals("start")) {
      // Unlike `cluster start`, this gives the nodes the JVM options of production.
      LocalCluster.startCluster(
          LocalClusterOptions.createBuilder(Path.of(arguments[0]))
              .setNodeCount(3)
              .setControllerCount(1)
              .setLogCount(1)
              .setSecure(true)
              .setServesKafka(true)
              .setDetached(true)
              .build());
      System.exit(0);
    }
    cluster = LocalCluster.openCluster(Path.of(arguments[0]));
    int seconds = Integer.parseInt(arguments[1]);
    var floodBytes = new AtomicLong();
    switch (arguments[2]) {
      case "light" -> measureLightClients(seconds);
      case "none" -> {}
      case "native" -> floodNatively(floodBytes);
      case "http" -> floodOverHttp(floodBytes);
      case "kafka" -> floodOverKafka(floodBytes, 16, "none", 1_000_000);
      case "kafka-zstd" -> floodOverKafka(floodBytes, 40, "zstd", 7_000_000);
      default -> throw new IllegalArgumentException("unknown role=" + arguments[2]);
    }
    if (!arguments[2].equals("light")) {
      Thread.sleep(Duration.ofSeconds(WARM_UP_SECONDS));
      long earlierBytes = floodBytes.get();
      Thread.sleep(Duration.ofSeconds(seconds));
      IO.print("%4d MB/s".formatted((floodBytes.get() - earlierBytes) / seconds / 1_000_000));
      // The light clients have connected meanwhile, and end later.
      Thread.sleep(Duration.ofSeconds(WARM_UP_SECONDS));
    }
    System.out.flush();
    Runtime.getRuntime().halt(0);
  }

  /** Prints the p50 and the p99 of each protocol in an open loop. A failure counts as 99,999 ms. */
  void measureLightClients(int seconds) throws Exception {
    var appenders = new LinkedHashMap<String, Appender>();
    String token = issueCredential();
    String prefix = "light-" + System.nanoTime();
    ChainlogClient client = connectClient(token, prefix);
    appenders.put(
        "native",
        index ->
            client
                .append(new LogName("alerts", index % LOG_COUNT), index, LIGHT_PAYLOAD)
                .thenApply(result -> result.isAcknowledged()));
    HttpClient http = createHttpClient();
    appenders.put(
        "http",
        index ->
            postBody(
                http,
                token,
                index,
                "alerts/append?client_id=%s-http&log=%d&request_id=%d"
                    .formatted(prefix, index % LOG_COUNT, index),
                LIGHT_PAYLOAD));
    KafkaProducer<byte[], byte[]> producer = createProducer(token, Map.of("linger.ms", 0));
    appenders.put(
        "kafka", index -> produceRecord(producer, "alerts", index % LOG_COUNT, LIGHT_PAYLOAD));

    for (int index = 0; index < LOG_COUNT; index++) {
      int connectingIndex = index;
      appenders
          .values()
          .forEach(
              appender ->
                  appender
                      .startAppend(connectingIndex)
                      .completeOnTimeout(false, 5, TimeUnit.SECONDS)
                      .join());
    }
    int firstIndex = WARM_UP_SECONDS * LIGHT_APPENDS_PER_SECOND;
    var latenciesMs = new LinkedHashMap<String, List<CompletableFuture<Long>>>();
    long startNanos = System.nanoTime();
    for (int index = 0; index < firstIndex + seconds * LIGHT_APPENDS_PER_SECOND; index++) {
      long dueNanos = startNanos + index * 1_000_000_000L / LIGHT_APPENDS_PER_SECOND;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      for (var appender : appenders.entrySet()) {
        latenciesMs
            .computeIfAbsent(appender.getKey(), _ -> new ArrayList<>())
            .add(
                appender
                    .getValue()
                    .startAppend(LOG_COUNT + index)
                    .completeOnTimeout(false, 5, TimeUnit.SECONDS)
                    .thenApply(
                        isAcknowledged ->
                            isAcknowledged ? (System.nanoTime() - dueNanos) / 1_000_000 : 99_999));
      }
    }
    latenciesMs.forEach(
        (protocol, futures) -> {
          List<Long> sorted =
              futures.stream().skip(firstIndex).map(CompletableFuture::join).sorted().toList();
          IO.print(
              "%s %d/%d ms  "
                  .formatted(
                      protocol,
                      sorted.get(sorted.size() / 2),
                      sorted.get(sorted.size() * 99 / 100)));
        });
  }

  void floodNatively(AtomicLong floodBytes) throws Exception {
    String token = issueCredential();
    var payload = new byte[10_000];
    for (int index = 0; index < 12; index++) {
      ChainlogClient client = connectClient(token, "native-" + index);
      var log = new LogName("bulk", index % LOG_COUNT);
      repeatTask(
          requestId ->
              client.append(
                  log,
                  requestId,
                  payload,
                  result -> floodBytes.addAndGet(result.isAcknowledged() ? payload.length : 0)));
    }
  }

  void floodOverHttp(AtomicLong floodBytes) throws Exception {
    String token = issueCredential();
    HttpClient http = createHttpClient();
    String line = "{\"request_id\":%d,\"payload\":\"" + "x".repeat(1000) + "\"}\n";
    byte[] body =
        IntStream.range(0, 1000)
            .mapToObj(line::formatted)
            .collect(Collectors.joining())
            .getBytes(StandardCharsets.UTF_8);
    for (int index = 0; index < 36; index++) {
      int senderIndex = index;
      repeatTask(
          batchIndex -> {
            String target =
                "bulk/append-batch?client_id=http-%d-%d&log=%d"
                    .formatted(senderIndex, batchIndex, senderIndex / 3 % LOG_COUNT);
            floodBytes.addAndGet(
                postBody(http, token, senderIndex, target, body).join() ? 1_000_000 : 0);
          });
    }
  }

  /**
   * Each producer fills one batch at a time, so that it keeps its full size when it is compressed.
   */
  void floodOverKafka(AtomicLong floodBytes, int producerCount, String codec, int batchBytes)
      throws Exception {
    String token = issueCredential();
    var payload = new byte[10_000];
    int recordCount = batchBytes / payload.length;
    for (int index = 0; index < producerCount; index++) {
      KafkaProducer<byte[], byte[]> producer =
          createProducer(
              token,
              Map.of(
                  "compression.type",
                  codec,
                  "batch.size",
                  8_000_000,
                  "max.request.size",
                  8_000_000,
                  "linger.ms",
                  5000));
      int partition = index % LOG_COUNT;
      repeatTask(
          _ -> {
            for (int count = 0; count < recordCount; count++) {
              produceRecord(producer, "bulk", partition, payload)
                  .thenAccept(isStored -> floodBytes.addAndGet(isStored ? payload.length : 0));
            }
            producer.flush();
          });
    }
  }

  static void repeatTask(LongConsumer task) {
    Thread.ofPlatform().start(() -> LongStream.range(0, Long.MAX_VALUE).forEach(task));
  }

  String issueCredential() throws IOException {
    var permissions =
        new Permissions(Set.of(Permissions.Action.APPEND, Permissions.Action.READ), List.of("*"), "*");
    return ClusterAuthority.openAuthority(cluster.getAuthorityDirectory())
        .issueCredential(permissions, Duration.ofHours(1))
        .token();
  }

  Path getAuthorityFile() {
    return cluster.getAuthorityDirectory().resolve("ca.crt");
  }

  ChainlogClient connectClient(String token, String clientId) {
    ClientOptions options =
        cluster.createClientOptions().setCredential(token).setThreadCount(1).build();
    return ChainlogClient.connect(options, clientId);
  }

  HttpClient createHttpClient() throws Exception {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (InputStream input = Files.newInputStream(getAuthorityFile())) {
      store.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(context).build();
  }

  CompletableFuture<Boolean> postBody(
      HttpClient http, String token, int nodeIndex, String target, byte[] body) {
    String address = cluster.getNodes().get(nodeIndex % cluster.getNodes().size()).getHttpAddress();
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://" + address + "/v1/topics/" + target))
            .header("Authorization", "Bearer " + token)
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .handle((response, failure) -> failure == null && response.statusCode() == 200);
  }

  KafkaProducer<byte[], byte[]> createProducer(String token, Map<String, Object> options) {
    var settings = new HashMap<>(options);
    settings.put("bootstrap.servers", cluster.getKafkaBootstrap());
    settings.put("security.protocol", "SASL_SSL");
    settings.put("ssl.truststore.type", "PEM");
    settings.put("ssl.truststore.location", getAuthorityFile().toString());
    settings.put("sasl.mechanism", "PLAIN");
    settings.put(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"kafka\" password=\"%s\";"
            .formatted(token));
    return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  }

  static CompletableFuture<Boolean> produceRecord(
      KafkaProducer<byte[], byte[]> producer, String topic, int partition, byte[] payload) {
    var result = new CompletableFuture<Boolean>();
    producer.send(
        new ProducerRecord<>(topic, partition, null, payload),
        (_, failure) -> result.complete(failure == null));
    return result;
  }
}
