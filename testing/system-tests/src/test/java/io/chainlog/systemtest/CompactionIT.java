package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.CommandResult;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A compacted topic through each interface. */
final class CompactionIT {
  private static final LogName LOG = new LogName("tariffs", 0);
  private static final TopicPartition PARTITION = new TopicPartition(LOG.topic(), 0);
  private static final String SNAPSHOT_TOPIC = "tariffs~snapshot";
  private static final String SOLE_MEMBER_SHAPE = "--logs 1 --chain-length 1 --min-chain-length 1";
  private static final String CLEAR_COMMAND = "log clear-losses --topic tariffs --log 0";
  private static final int KEY_COUNT = 300;
  private static final long FIRST_TIMESTAMP_MS = 1_000_000;

  @TempDir Path directory;
  private LocalCluster cluster;
  private ChainlogClient client;
  private Cli cli;

  @AfterEach
  void killCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void servesTheLatestEntryOfEachKeyAtItsOffsetAfterAFailover() throws Exception {
    startCluster(3, "--logs 1");
    Destination deletedKey = Destination.ofKey(LOG.topic(), "deleted");
    client.append(deletedKey, 1, "old".getBytes(UTF_8)).join();
    var latestOffsets = new HashMap<String, Long>(produceValues(KEY_COUNT, 3));
    waitUntilCompacted();

    LocalProcess head = fetchHead(LOG.topic());
    head.killProcess();
    latestOffsets.putAll(produceValues(KEY_COUNT / 2, 2));
    long tombstoneOffset =
        client.append(NewEntry.ofTombstone(LOG.topic(), "deleted".getBytes(UTF_8))).join().offset();
    latestOffsets.put("deleted", tombstoneOffset);
    waitUntilCompacted();
    head.startProcess();
    cluster.waitUntilWhole(TIMEOUT);

    var keysByOffset = new TreeMap<Long, String>();
    latestOffsets.forEach((key, offset) -> keysByOffset.put(offset, key));
    long firstOffset = keysByOffset.firstKey();
    assertThat(consumeKeys()).isEqualTo(keysByOffset);
    assertThat(cli.runCommand("read --topic tariffs --log 0").output().lines())
        .hasSize(KEY_COUNT + 1);
    assertThat(client.read(LOG, 0, 1).join().entries().getFirst().getOffset())
        .isEqualTo(firstOffset);
    assertThat(client.findOffsetByTime(LOG, 1).join()).isEqualTo(firstOffset);
    assertThat(fetchPath("entries?count=1").body())
        .contains("\"next_offset\":" + (firstOffset + 1));
    assertThat(fetchPath("entries/" + firstOffset).statusCode()).isEqualTo(200);
    assertThat(fetchPath("entries/0").statusCode()).isEqualTo(410);
    AppendResult retry = client.append(deletedKey, 1, "old".getBytes(UTF_8)).join();
    assertThat(retry.errorCode()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
    cli.runCommand("log compare --topic tariffs --log 0").assertSuccess();
    cli.runCommand("log compare --topic tariffs~snapshot --log 0").assertSuccess();
  }

  @Test
  void refusesWhatCompactionCannotHonor() throws Exception {
    startCluster(1, "--logs 2 --chain-length 1 --min-chain-length 1");

    Map.of(
            "topic set-config tariffs cleanup.policy=delete --yes",
            "fixed at its creation",
            "topic set-config default cleanup.policy=compact --yes",
            "fixed at its creation",
            "topic set-retention tariffs --retention-size 1GB --yes",
            "cannot have retention_bytes",
            "topic set-archive tariffs~snapshot file://" + directory + " --yes",
            "changes only with it",
            "log trim --topic tariffs --log 0 --before 0 --yes",
            "only compaction removes",
            "topic delete tariffs~snapshot --yes",
            "changes only with it")
        .forEach((command, cause) -> assertThat(cli.runCommand(command).error()).contains(cause));
    try (var producer = createProducer()) {
      assertThatThrownBy(() -> producer.send(new ProducerRecord<>(LOG.topic(), "value")).get())
          .hasMessageContaining("needs a key");
    }

    assertThat(cli.runCommand("topic list").output()).doesNotContain("~snapshot");
    cli.runCommand("topic delete tariffs --yes").assertSuccess();
    assertThat(cluster.fetchStatus().logs()).hasSize(1);
  }

  @Test
  void reportsLostKeysOfASnapshotUntilAnOperatorClearsTheLoss() throws Exception {
    startCluster(2, SOLE_MEMBER_SHAPE);
    var _ = produceValues(KEY_COUNT / 2, 1);
    waitUntilCompacted();
    LocalProcess holder = createBackup(SNAPSHOT_TOPIC);
    var _ = produceValues(KEY_COUNT, 1);
    waitUntilCompacted();

    assertThat(acceptLossOfBackup(holder, SNAPSHOT_TOPIC)).contains("log clear-losses");
    Map<String, Long> latestOffsets = produceValues(KEY_COUNT, 1);
    waitUntilCompacted();

    assertThatThrownBy(this::consumeKeys).hasMessageContaining("corrupt message");
    assertThat(cli.runCommand("read --topic tariffs --log 0").error())
        .contains("accepted their loss");
    assertThat(cli.runCommand(CLEAR_COMMAND).output()).contains("skip the lost offsets");
    assertThat(fetchPath("entries?count=1").body()).contains("OFFSET_LOST");

    cli.runCommand(CLEAR_COMMAND + " --yes").assertSuccess();

    assertThat(consumeKeys().keySet()).containsExactlyInAnyOrderElementsOf(latestOffsets.values());
    assertThat(cli.runCommand(CLEAR_COMMAND).output()).contains("reports no loss");
    assertThat(cli.runCommand("log clear-losses --log 0").error()).contains("has no snapshot");
  }

  @Test
  void keepsTheGapOfALostEndAfterItIsCompacted() throws Exception {
    startCluster(2, SOLE_MEMBER_SHAPE);
    var latestOffsets = new HashMap<String, Long>(produceValues(10, 1));
    waitUntilCompacted();
    LocalProcess holder = createBackup(LOG.topic());

    var _ = acceptLossOfBackup(holder, LOG.topic());
    latestOffsets.putAll(produceValues(5, 1));
    waitUntilCompacted();

    assertThat(consumeKeys().keySet()).containsExactlyInAnyOrderElementsOf(latestOffsets.values());
    assertThatThrownBy(() -> client.read(LOG, 10, 1).join())
        .hasMessageContaining("all entries from offset 10 on");
    CommandResult read = cli.runCommand("read --topic tariffs --log 0");
    assertThat(read.output().lines()).hasSize(10);
    assertThat(read.error()).contains(Long.toString(latestOffsets.get("depot-0")));
  }

  /** Returns the only member of the topic's log, which does not hold the other topic. */
  private LocalProcess createBackup(String topic) throws IOException {
    assertThat(fetchHead(SNAPSHOT_TOPIC)).isNotEqualTo(fetchHead(LOG.topic()));
    LocalProcess holder = fetchHead(topic);
    // A graceful stop would move the log to the other node.
    holder.killProcess();
    Clusters.copyDirectory(holder.getDataDirectory(), directory.resolve("backup"));
    holder.startProcess();
    waitForOperatorChoice(topic);
    cli.runCommand("log resume --all --yes").assertSuccess();
    cluster.waitUntilWhole(TIMEOUT);
    return holder;
  }

  /** Returns the effects. */
  private String acceptLossOfBackup(LocalProcess holder, String topic) throws IOException {
    holder.killProcess();
    Clusters.rollBackDisk(holder, directory.resolve("backup"));
    holder.startProcess();
    waitForOperatorChoice(topic);
    String command = "log accept-data-loss --resume-offset 0 --log 0 --topic " + topic;
    long revision = cli.runCommand(command + " --json").parseJson().get("revision").asLong();
    CommandResult result = cli.runCommand(command + " --yes --revision " + revision);
    result.assertSuccess();
    return result.output();
  }

  private void waitForOperatorChoice(String topic) {
    createWait("the wait for an operator")
        .ignoreExceptionsInstanceOf(ChainlogException.class)
        .until(
            () ->
                cluster.fetchStatus().logs().stream()
                    .anyMatch(
                        log ->
                            log.topic().equals(topic)
                                && log.resolution().contains("accept-data-loss")));
  }

  private void startCluster(int nodeCount, String shape) {
    cluster =
        LocalCluster.startCluster(
            createOptions(directory, nodeCount, 1)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    client = ChainlogClient.connect(cluster.createClientOptions().build(), "billing");
    cli = Cli.createCli(cluster);
    cli.runCommand(
            "topic create tariffs %s --config cleanup.policy=compact --config min.compaction.lag.ms=0 --config max.compaction.lag.ms=0"
                .formatted(shape))
        .assertSuccess();
  }

  /** Returns the last offset of each key. The values fill several pages of a snapshot. */
  private Map<String, Long> produceValues(int keyCount, int roundCount) throws Exception {
    var results = new HashMap<String, Future<RecordMetadata>>();
    try (var producer = createProducer()) {
      for (int index = 0; index < keyCount * roundCount; index++) {
        String key = "depot-" + index % keyCount;
        var record =
            new ProducerRecord<>(LOG.topic(), 0, FIRST_TIMESTAMP_MS + index, key, "x".repeat(5000));
        results.put(key, producer.send(record));
      }
    }
    var offsets = new HashMap<String, Long>();
    for (var result : results.entrySet()) {
      offsets.put(result.getKey(), result.getValue().get().offset());
    }
    return offsets;
  }

  private Map<Long, String> consumeKeys() {
    var keys = new TreeMap<Long, String>();
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", cluster.getKafkaBootstrap(), "auto.offset.reset", "none"),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 0);
      long endOffset = client.getLatestOffset(LOG).join();
      createWait("the end of the partition")
          .until(
              () -> {
                consumer
                    .poll(Duration.ofMillis(100))
                    .forEach(record -> keys.put(record.offset(), record.key()));
                return consumer.position(PARTITION) == endOffset;
              });
      assertThat(
              consumer
                  .offsetsForTimes(Map.of(PARTITION, FIRST_TIMESTAMP_MS))
                  .get(PARTITION)
                  .offset())
          .isEqualTo(keys.firstKey());
    }
    return keys;
  }

  private KafkaProducer<String, String> createProducer() {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", cluster.getKafkaBootstrap()),
        new StringSerializer(),
        new StringSerializer());
  }

  private void waitUntilCompacted() {
    createWait("a snapshot of all but the last entry")
        .until(
            () -> client.getOffsetRange(LOG).join(),
            range -> range.getCompactedOffset() == range.latestOffset() - 1);
  }

  private LocalProcess fetchHead(String topic) {
    return cluster.waitUntilWhole(TIMEOUT).logs().stream()
        .filter(log -> log.topic().equals(topic))
        .map(log -> cluster.getProcess(log.members().getFirst().node()))
        .findAny()
        .orElseThrow();
  }

  private HttpResponse<String> fetchPath(String path) throws Exception {
    String address = cluster.getNodes().getFirst().getHttpAddress();
    URI uri = URI.create("http://%s/v1/topics/tariffs/logs/0/%s".formatted(address, path));
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
  }
}
