package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogEntry;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.client.queue.DiskQueue;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The producer's timestamp through every interface. Each test has a topic with one log. */
final class ProducerTimestampIT {
  private static final byte[] PAYLOAD = "scan".getBytes(UTF_8);
  private static final long HOUR_MS = Duration.ofHours(1).toMillis();

  @TempDir static Path directory;
  private static LocalCluster cluster;
  private static Map<String, Object> settings;
  private static ChainlogClient client;
  private static Admin admin;

  @BeforeAll
  static void startCluster() {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory.resolve("cluster"), 1, 1)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    settings = Map.of("bootstrap.servers", cluster.getKafkaBootstrap());
    client = ChainlogClient.connect(cluster.createClientOptions().build(), "scanner");
    admin = Admin.create(settings);
  }

  @AfterAll
  static void killCluster() {
    admin.close();
    client.close();
    cluster.close();
  }

  @Test
  void returnsTheTimestampOfEachWriterToEachReader() throws Exception {
    LogName log = createLog("interfaces", Map.of("message.timestamp.type", "CreateTime"));
    Cli cli = Cli.createCli(cluster);

    assertThat(produceRecord(log, 0)).as("the timestamp in the acknowledgement").isZero();
    client.append(createEntry(log, 1000)).join().getOffsetOrThrow();
    try (DiskQueue queue =
        DiskQueue.open(
            directory.resolve("queue"),
            1 << 24,
            cluster.createClientOptions().build(),
            "truck",
            _ -> {})) {
      queue.enqueueEvent(createEntry(log, 2000));
      assertThat(queue.waitUntilSent(TIMEOUT)).isTrue();
    }
    assertThat(postRequest(log, "append", "&request_id=1&producer_timestamp=3000", "scan"))
        .contains("acknowledged");
    assertThat(
            postRequest(
                log,
                "append-batch",
                "",
                "{\"request_id\":2,\"producer_timestamp\":4000,\"payload\":\"scan\"}"))
        .contains("acknowledged");
    String command = "append --topic interfaces --log 0";
    cli.runCommand(command + " --producer-timestamp 1970-01-01T01:00:05+01:00", "scan")
        .assertSuccess();
    cli.runCommand(command, "scan").assertSuccess();

    List<LogEntry> entries = readEntries(log);
    assertThat(entries)
        .extracting(entry -> entry.getProducerTimestampMs().orElse(-1))
        .containsExactly(0L, 1000L, 2000L, 3000L, 4000L, 5000L, -1L);
    assertThat(cli.runCommand("read --topic interfaces --log 0 --json").parseJsonLines())
        .extracting(entry -> entry.path("producer_timestamp").asLong(-1))
        .containsExactly(0L, 1000L, 2000L, 3000L, 4000L, 5000L, -1L);
    assertThat(consumeRecords(log, 7))
        .extracting(ConsumerRecord::timestampType, ConsumerRecord::timestamp)
        .containsExactly(
            tuple(TimestampType.CREATE_TIME, 0L),
            tuple(TimestampType.CREATE_TIME, 1000L),
            tuple(TimestampType.CREATE_TIME, 2000L),
            tuple(TimestampType.CREATE_TIME, 3000L),
            tuple(TimestampType.CREATE_TIME, 4000L),
            tuple(TimestampType.CREATE_TIME, 5000L),
            tuple(TimestampType.LOG_APPEND_TIME, entries.getLast().getTimestampMs()));
  }

  @Test
  void refusesATimestampBefore1970() throws Exception {
    var log = new LogName("default", 0);

    assertThat(postRequest(log, "append", "&request_id=1&producer_timestamp=-1", "scan"))
        .contains("producer_timestamp must be an integer from 0");
    Cli.createCli(cluster)
        .runCommand("append --log 0 --producer-timestamp 1969-12-31T23:59:59.999Z", "scan")
        .assertFailure("before 1970");
  }

  @Test
  void keepsTheFirstTimestampOfARetriedAppend() throws Exception {
    LogName log = createLog("retries", Map.of());

    for (long timestampMs : List.of(1000L, 2000L)) {
      assertThat(client.append(createEntry(log, timestampMs).withRequestId(1)).join().offset())
          .isZero();
    }

    assertThat(readEntries(log))
        .extracting(LogEntry::getProducerTimestampMs)
        .containsExactly(OptionalLong.of(1000));
  }

  @Test
  void trimsByTheAppendTime() throws Exception {
    LogName retained = createLog("retained", Map.of("retention.ms", String.valueOf(HOUR_MS)));
    LogName expiring = createLog("expiring", Map.of("retention.ms", "1000"));

    produceRecord(retained, 0);
    produceRecord(expiring, System.currentTimeMillis() + HOUR_MS);

    Clusters.createWait("the trim")
        .until(() -> client.getOffsetRange(expiring).join().startOffset() == 1);
    assertThat(client.getOffsetRange(retained).join().startOffset()).isZero();
  }

  @Test
  void findsTheFirstRecordAtOrAfterATime() throws Exception {
    LogName log = createLog("search", Map.of());
    long startMs = System.currentTimeMillis() - 6 * HOUR_MS;
    for (int hour : List.of(0, 1, 4, 2)) {
      produceRecord(log, startMs + hour * HOUR_MS);
    }

    assertThat(findOffset(log, 0)).isZero();
    assertThat(findOffset(log, startMs + HOUR_MS)).isEqualTo(1);
    assertThat(findOffset(log, startMs + 2 * HOUR_MS)).isEqualTo(2);
    assertThat(findOffset(log, startMs + 5 * HOUR_MS)).isEqualTo(-1);

    produceRecord(log, System.currentTimeMillis() + HOUR_MS);
    long appendTimeMs = readEntries(log).getLast().getTimestampMs();
    assertThat(findOffset(log, appendTimeMs + 500)).as("a clock that is ahead").isEqualTo(4);
  }

  @Test
  void findsARecordThatWasAppendedLongBeforeItsTimestamp() throws Exception {
    LogName log = createLog("skewed", Map.of());
    long nowMs = System.currentTimeMillis();
    for (int hour : List.of(0, 2, 0, 4, 0)) {
      produceRecord(log, nowMs + hour * HOUR_MS);
    }

    assertThat(findOffset(log, nowMs + HOUR_MS)).isEqualTo(1);
    assertThat(findOffset(log, nowMs + 3 * HOUR_MS)).isEqualTo(3);
    assertThat(findOffset(log, nowMs + 5 * HOUR_MS)).isEqualTo(-1);
  }

  @Test
  void findsTheFirstRecordOfARecreatedTopic() throws Exception {
    LogName log = createLog("recreated", Map.of());
    produceRecord(log, 1000);
    admin.deleteTopics(List.of(log.topic())).all().get();
    createLog(log.topic(), Map.of());
    assertThat(findOffset(log, 0)).isEqualTo(-1);

    long offset = client.append(createEntry(log, 1000)).join().getOffsetOrThrow();

    assertThat(findOffset(log, 0)).isEqualTo(offset);
  }

  @Test
  void findsARecordAfterALongScan() throws Exception {
    LogName log = createLog("backfill", Map.of());
    for (int index = 0; index < 40; index++) {
      client
          .append(NewEntry.of(log, new byte[1 << 20]).withProducerTimestampMs(index))
          .join()
          .getOffsetOrThrow();
    }

    assertThat(findOffset(log, 10)).isEqualTo(10);
    assertThat(findOffset(log, 39)).isEqualTo(39);
  }

  private static LogName createLog(String topic, Map<String, String> configs) throws Exception {
    admin.createTopics(List.of(new NewTopic(topic, 1, (short) 1).configs(configs))).all().get();
    return new LogName(topic, 0);
  }

  private static NewEntry createEntry(LogName log, long timestampMs) {
    return NewEntry.of(log, PAYLOAD).withProducerTimestampMs(timestampMs);
  }

  /** Returns the timestamp that the producer reports. */
  private static long produceRecord(LogName log, long timestampMs) throws Exception {
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      return producer
          .send(new ProducerRecord<>(log.topic(), log.index(), timestampMs, null, "scan"))
          .get()
          .timestamp();
    }
  }

  private static String postRequest(LogName log, String action, String parameters, String body)
      throws Exception {
    URI uri =
        URI.create(
            "http://%s/v1/topics/%s/%s?client_id=sorter&log=0%s"
                .formatted(
                    cluster.getNodes().getFirst().getHttpAddress(),
                    log.topic(),
                    action,
                    parameters));
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(
              HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.ofString(body)).build(),
              HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }

  private static List<LogEntry> readEntries(LogName log) {
    return client.read(log, 0, 100).join().entries();
  }

  private static List<ConsumerRecord<String, String>> consumeRecords(LogName log, int recordCount) {
    var partition = new TopicPartition(log.topic(), log.index());
    var records = new ArrayList<ConsumerRecord<String, String>>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      Clusters.createWait("the records")
          .pollInSameThread()
          .until(
              () -> {
                records.addAll(consumer.poll(Duration.ofMillis(100)).records(partition));
                return records.size() >= recordCount;
              });
    }
    return records;
  }

  private static long findOffset(LogName log, long timestampMs) throws Exception {
    var partition = new TopicPartition(log.topic(), log.index());
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.forTimestamp(timestampMs)))
        .partitionResult(partition)
        .get()
        .offset();
  }
}
