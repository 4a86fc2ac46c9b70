package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.launcher.Ports;
import io.chainlog.protocol.TopicNames;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.kstream.Grouped;
import org.apache.kafka.streams.kstream.KGroupedStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kafka Streams, distributed Connect and MirrorMaker 2. They create their own topics. Workers have
 * the settings of docs/kafka.md, and the other topic configs make compaction prompt.
 */
final class KafkaToolsIT {
  private static final int PARTITION_COUNT = 2;
  private static final int SCAN_COUNT = 120;
  private static final long HOUR_MS = 3_600_000;
  private static final long FIRST_TIMESTAMP_MS = 480_000 * HOUR_MS;

  private static LocalCluster cluster;
  private static Admin admin;

  @TempDir Path directory;
  private final List<Process> workers = new ArrayList<>();

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) {
    cluster = startCluster(clusterDirectory, 3);
    admin = Admin.create(Map.of("bootstrap.servers", cluster.getKafkaBootstrap()));
  }

  @AfterAll
  static void killCluster() {
    admin.close();
    cluster.close();
  }

  @AfterEach
  void killWorkers() {
    workers.forEach(Process::destroyForcibly);
  }

  @Test
  void restoresStreamsStoresFromCompactedChangelogs() throws Exception {
    createTopics(admin, "scans", "counts");
    produceScans(cluster, "scans");
    try (KafkaStreams _ = startStreams("first")) {
      waitForCounts(1);
      waitForTrim("billing-depot-repartition");
    }
    produceScans(cluster, "scans");
    try (KafkaStreams _ = startStreams("first")) {
      waitForCounts(2);
    }
    waitForTrim("billing-totals-changelog");
    waitForTrim("billing-hourly-changelog");

    LocalProcess killed = killHead("billing-totals-changelog");
    produceScans(cluster, "scans");
    try (KafkaStreams _ = startStreams("empty")) {
      waitForCounts(3);
    }
    killed.startProcess();
  }

  @Test
  void resumesDistributedConnectFromCompactedStores() throws Exception {
    createTopics(admin, "lines");
    String workerUrl = "http://127.0.0.1:" + Ports.reserveRange(1);
    Path input = Files.write(directory.resolve("input"), createLines(0, 100));
    var settings =
        new ArrayList<>(
            List.of(
                "bootstrap.servers=" + String.join(",", cluster.getKafkaBootstrap()),
                "group.id=connect",
                "producer.enable.idempotence=true",
                "listeners=" + workerUrl,
                "key.converter=org.apache.kafka.connect.storage.StringConverter",
                "value.converter=org.apache.kafka.connect.storage.StringConverter",
                "offset.flush.interval.ms=200",
                "offset.storage.partitions=1",
                "status.storage.partitions=1"));
    for (String store : List.of("config", "offset", "status")) {
      settings.add("%s.storage.topic=connect-%s".formatted(store, store));
      settings.add(store + ".storage.min.compaction.lag.ms=0");
      settings.add(store + ".storage.max.compaction.lag.ms=0");
    }
    Process first = startWorker("cli.ConnectDistributed", settings);
    putFileSource(workerUrl, input);
    readUntil(cluster, "lines", records -> records.size() == 100);
    readUntil(cluster, "connect-offset", records -> !records.isEmpty());
    Files.write(input, createLines(100, 200), StandardOpenOption.APPEND);
    readUntil(cluster, "lines", records -> records.size() == 200);
    waitForTrim("connect-offset");
    waitForTrim("connect-config");
    first.destroy();
    first.waitFor();

    LocalProcess killed = killHead("connect-config");
    Files.write(input, createLines(200, 300), StandardOpenOption.APPEND);
    var _ = startWorker("cli.ConnectDistributed", settings);

    assertThat(readUntil(cluster, "lines", records -> records.size() >= 300))
        .extracting(ConsumerRecord::value)
        .containsExactlyInAnyOrderElementsOf(createLines(0, 300));
    killed.startProcess();
  }

  @Test
  void mirrorsPartitionsAndTimestamps() throws Exception {
    try (LocalCluster source = startCluster(directory.resolve("source"), 1);
        Admin sourceAdmin = Admin.create(Map.of("bootstrap.servers", source.getKafkaBootstrap()))) {
      createTopics(sourceAdmin, "parcels");
      produceScans(source, "parcels");
      cluster.waitUntilWhole(TIMEOUT);
      var _ =
          startWorker(
              "mirror.MirrorMaker",
              List.of(
                  "clusters=old,new",
                  "old.bootstrap.servers=" + String.join(",", source.getKafkaBootstrap()),
                  "new.bootstrap.servers=" + String.join(",", cluster.getKafkaBootstrap()),
                  "old->new.enabled=true",
                  "new.producer.enable.idempotence=true",
                  "new->old.emit.heartbeats.enabled=false",
                  "offset-syncs.topic.location=target",
                  "offset.storage.partitions=1",
                  "topics=parcels"));
      createWait("the mirrored topic")
          .until(() -> admin.listTopics().names().get().contains("old.parcels"));

      assertThat(readUntil(cluster, "old.parcels", records -> records.size() >= SCAN_COUNT))
          .map(KafkaToolsIT::formatRecord)
          .containsExactlyInAnyOrderElementsOf(
              readUntil(source, "parcels", records -> records.size() == SCAN_COUNT).stream()
                  .map(KafkaToolsIT::formatRecord)
                  .toList());
    }
  }

  /** Counts the scans of each depot, in total and by the hour of their timestamps. */
  private KafkaStreams startStreams(String stateDirectory) {
    var builder = new StreamsBuilder();
    KGroupedStream<String, String> byDepot =
        builder.<String, String>stream("scans").groupBy((_, depot) -> depot, Grouped.as("depot"));
    byDepot
        .count(Materialized.as("totals"))
        .toStream()
        .mapValues(count -> count.toString())
        .to("counts");
    byDepot
        .windowedBy(TimeWindows.ofSizeAndGrace(Duration.ofHours(1), Duration.ofDays(1)))
        .count(Materialized.as("hourly"))
        .toStream(
            (key, _) -> key.key() + "@" + (key.window().start() - FIRST_TIMESTAMP_MS) / HOUR_MS)
        .mapValues(count -> count.toString())
        .to("counts");
    var settings =
        new HashMap<String, Object>(
            Map.of(
                "application.id",
                "billing",
                "bootstrap.servers",
                cluster.getKafkaBootstrap(),
                "state.dir",
                directory.resolve(stateDirectory).toString(),
                "default.key.serde",
                Serdes.StringSerde.class,
                "default.value.serde",
                Serdes.StringSerde.class,
                "commit.interval.ms",
                200,
                "repartition.purge.interval.ms",
                200,
                "topic.min.compaction.lag.ms",
                0,
                "topic.max.compaction.lag.ms",
                1));
    // A restarted instance then replaces its predecessor without waiting for its session to end.
    settings.put("group.instance.id", "billing-1");
    var streams = new KafkaStreams(builder.build(), new StreamsConfig(settings));
    streams.start();
    return streams;
  }

  private static void waitForCounts(int roundCount) {
    var expected = new HashMap<String, String>();
    for (int depot = 0; depot < 10; depot++) {
      expected.put("depot-" + depot, Integer.toString(12 * roundCount));
      for (int hour = 0; hour < 3; hour++) {
        expected.put("depot-%d@%d".formatted(depot, hour), Integer.toString(4 * roundCount));
      }
    }
    readUntil(
        cluster,
        "counts",
        records -> {
          var counts = new HashMap<String, String>();
          records.forEach(record -> counts.put(record.key(), record.value()));
          return counts.equals(expected);
        });
  }

  /** Each of ten depots has four scans in each of three hours. */
  private static void produceScans(LocalCluster target, String topic) {
    try (var producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", target.getKafkaBootstrap()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int index = 0; index < SCAN_COUNT; index++) {
        long timestampMs = FIRST_TIMESTAMP_MS + index * (3 * HOUR_MS / SCAN_COUNT);
        var _ =
            producer.send(
                new ProducerRecord<>(
                    topic, null, timestampMs, "parcel-" + index, "depot-" + index % 10));
      }
    }
  }

  private static List<ConsumerRecord<String, String>> readUntil(
      LocalCluster source,
      String topic,
      Predicate<List<ConsumerRecord<String, String>>> isComplete) {
    var records = new ArrayList<ConsumerRecord<String, String>>();
    try (var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers", source.getKafkaBootstrap(), "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(
          createWait("topic " + topic)
              .until(() -> consumer.partitionsFor(topic), partitions -> !partitions.isEmpty())
              .stream()
              .map(info -> new TopicPartition(topic, info.partition()))
              .toList());
      createWait("the expected records of " + topic)
          .until(
              () -> {
                consumer.poll(Duration.ofMillis(100)).forEach(records::add);
                return records;
              },
              isComplete);
    }
    return records;
  }

  /** Waits for a compaction or a deletion of records in each log. */
  private static void waitForTrim(String topic) {
    createWait("a trim of " + topic)
        .until(
            () ->
                cluster.fetchStatus().logs().stream()
                    .filter(log -> log.topic().equals(topic))
                    .map(log -> log.startOffset() > 0)
                    .distinct()
                    .toList(),
            List.of(true)::equals);
  }

  private static LocalProcess killHead(String topic) {
    String snapshotTopic = TopicNames.formatSnapshotTopic(topic);
    LocalProcess head =
        cluster.waitUntilWhole(TIMEOUT).logs().stream()
            .filter(log -> log.topic().equals(snapshotTopic))
            .map(log -> cluster.getProcess(log.members().getFirst().node()))
            .findFirst()
            .orElseThrow();
    head.killProcess();
    return head;
  }

  private Process startWorker(String mainClass, List<String> settings) throws IOException {
    Path file = Files.write(directory.resolve("worker.properties"), settings);
    Files.write(
        file,
        List.of(
            "plugin.discovery=service_load",
            "config.storage.kafka.allow.non.idempotent=true",
            "offset.storage.kafka.allow.non.idempotent=true",
            "status.storage.kafka.allow.non.idempotent=true"),
        StandardOpenOption.APPEND);
    Process worker =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                "org.apache.kafka.connect." + mainClass,
                file.toString())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("worker.log").toFile())
            .start();
    workers.add(worker);
    return worker;
  }

  private static void putFileSource(String workerUrl, Path input) {
    String body =
        "{\"connector.class\":\"FileStreamSource\",\"file\":\"%s\",\"topic\":\"lines\"}"
            .formatted(input);
    try (HttpClient http = HttpClient.newHttpClient()) {
      createWait("a worker that accepts the connector")
          .ignoreExceptions()
          .until(
              () -> {
                return http.send(
                            HttpRequest.newBuilder(
                                    URI.create(workerUrl + "/connectors/lines/config"))
                                .header("Content-Type", "application/json")
                                .PUT(HttpRequest.BodyPublishers.ofString(body))
                                .build(),
                            HttpResponse.BodyHandlers.discarding())
                        .statusCode()
                    < 300;
              });
    }
  }

  private static LocalCluster startCluster(Path clusterDirectory, int nodeCount) {
    return LocalCluster.startCluster(
        createOptions(clusterDirectory, nodeCount, 1)
            .setControllerCount(1)
            .setServesKafka(true)
            .build());
  }

  /** An earlier test may have just restarted a node. */
  private static void createTopics(Admin creator, String... names) throws Exception {
    cluster.waitUntilWhole(TIMEOUT);
    creator
        .createTopics(
            Stream.of(names)
                .map(name -> new NewTopic(name, Optional.of(PARTITION_COUNT), Optional.empty()))
                .toList())
        .all()
        .get();
  }

  private static List<String> createLines(int fromIndex, int toIndex) {
    return IntStream.range(fromIndex, toIndex).mapToObj(index -> "line-" + index).toList();
  }

  private static String formatRecord(ConsumerRecord<String, String> record) {
    return "%d %d %s %s"
        .formatted(record.partition(), record.timestamp(), record.key(), record.value());
  }
}
