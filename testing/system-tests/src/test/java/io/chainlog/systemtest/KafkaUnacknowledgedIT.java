package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.Predicate.isEqual;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaLoad;
import io.chainlog.systemtest.support.KafkaSocket;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Producers with {@code acks=0}, which learn of no refusal, on nodes with default settings. */
final class KafkaUnacknowledgedIT {
  private static final int LOG_COUNT = 3;

  @TempDir Path directory;
  private LocalCluster cluster;

  @AfterEach
  void killCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void storesEachRecordInThePartitionOfItsKey() {
    List<String> keys = IntStream.range(0, 6).mapToObj(index -> "parcel-" + index).toList();
    List<String> values = IntStream.range(0, 100).mapToObj(index -> "scan-" + index).toList();
    try (var producer = startProducer()) {
      for (String value : values) {
        for (String key : keys) {
          var _ = producer.send(new ProducerRecord<>("default", 0, key, value));
        }
      }
    }

    Cli cli = Cli.createCli(cluster);
    for (String key : keys) {
      Clusters.createWait("the records of key=" + key)
          .untilAsserted(
              () ->
                  assertThat(cli.runCommand("read --json --key " + key).parseJsonLines())
                      .filteredOn(entry -> entry.get("key").asString().equals(key))
                      .extracting(entry -> entry.get("payload").asString())
                      .isEqualTo(values));
    }
  }

  @Test
  void closesTheConnectionAndLogsABatchThatCannotBeStored() {
    try (var producer = startProducer()) {
      var _ = producer.send(new ProducerRecord<>("default", 1, null, "x".repeat(2 << 20)));
      producer.flush();
      Clusters.createWait("the end of the connection")
          .until(() -> KafkaLoad.readMetric(producer, "connection-close-total") > 0);
    }

    Clusters.createWait("the warning")
        .untilAsserted(
            () ->
                assertThat(cluster.getNodes().getFirst().getLogFile())
                    .content()
                    .contains("acks=0 for log=default/1", "maxPayloadBytes"));
  }

  @Test
  void storesTheBatchesThatFollowAnInvalidOne() throws IOException {
    startCluster(1);
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      sendValue(socket, "x".repeat(2 << 20));
      sendValue(socket, "pipelined");
      assertThat(socket.getInput().read()).isEqualTo(-1);
      sendValue(socket, "in flight");
    }

    waitForValues("pipelined", "in flight");
  }

  @Test
  void failsTheWritesOfAProducerThatNeverReadsAfterAnInvalidBatch() throws IOException {
    startCluster(1);
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      sendValue(socket, "x".repeat(2 << 20));

      Clusters.createWait("a failed write")
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> sendValue(socket, "scan"))
                      .isInstanceOf(IOException.class));
    }
  }

  @Test
  void storesBatchesThatANodeReadsDuringItsStop() throws Exception {
    LocalProcess leader = startCluster(3);
    CompletableFuture<Void> stop;
    try (var socket = new KafkaSocket(cluster.getKafkaAddress(leader))) {
      sendValue(socket, "first");
      waitForValues("first");

      stop = CompletableFuture.runAsync(leader::stopProcess);
      assertThat(socket.getInput().read()).isEqualTo(-1);
      sendValue(socket, "in flight");
    }
    stop.join();

    waitForValues("first", "in flight");
  }

  @Test
  void keepsBatchesUntilTheControllersReturn() throws IOException {
    LocalProcess leader = startCluster(1);
    LocalProcess controller = cluster.getControllers().getFirst();
    try (var socket = new KafkaSocket(cluster.getKafkaAddress(leader))) {
      sendValue(socket, "first");
      waitForValues("first");
      controller.killProcess();
      socket.waitForControllerLoss();
      sendValue(socket, "second");
      sendValue(socket, "third");
    }
    controller.startProcess();

    waitForValues("first", "second", "third");
  }

  /** kafkajs asks for another broker only after a failed connection. */
  @Test
  void refusesConnectionsWhileItIsCutOffAndKeepsBatches() throws IOException {
    LocalProcess leader = startCluster(2);
    String address = cluster.getKafkaAddress(leader);
    // To the leader, this equals a partition from all servers.
    List<LocalProcess> others =
        List.of(cluster.getControllers().getFirst(), Clusters.fetchWholeChain(cluster).getLast());
    try (var socket = new KafkaSocket(address)) {
      sendValue(socket, "first");
      waitForValues("first");
      others.forEach(LocalProcess::pauseProcess);
      socket.waitForControllerLoss();
      sendValue(socket, "kept");
    }

    Clusters.createWait("a refused connection")
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> new KafkaSocket(address).close())
                    .isInstanceOf(ConnectException.class));

    others.forEach(LocalProcess::resumeProcess);
    waitForValues("first", "kept");
    Clusters.createWait("an accepted connection")
        .ignoreExceptionsInstanceOf(ConnectException.class)
        .untilAsserted(() -> new KafkaSocket(address).close());
  }

  @Test
  void keepsABatchThatAQuotaRefuses() throws IOException {
    LocalProcess leader = startCluster(1);
    Cli cli = Cli.createCli(cluster);
    cli.runCommand("quota set topic default 1kB").assertSuccess();
    String largeValue = "x".repeat(500_000);
    // Each connection starts without a throttle, and the head refuses a sender with a large debt.
    var sentCount = new AtomicInteger();
    Clusters.createWait("a refusal by the quota")
        .pollInterval(Duration.ofMillis(200))
        .until(
            () -> {
              try (var socket = new KafkaSocket(cluster.getKafkaAddress(leader))) {
                sendValue(socket, largeValue);
              }
              sentCount.incrementAndGet();
              return Pattern.compile("(?i)quota_exceeded\"} [1-9]")
                  .matcher(Clusters.readMetrics(cluster))
                  .find();
            });
    cli.runCommand("quota delete topic default").assertSuccess();

    Clusters.createWait("all records")
        .until(() -> cli.runCommand("read --log 0").getLines().size(), isEqual(sentCount.get()));
  }

  private void waitForValues(String... values) {
    Clusters.createWait("the records")
        .until(
            () -> Cli.createCli(cluster).runCommand("read --log 0").getLines(),
            List.of(values)::equals);
  }

  private static void sendValue(KafkaSocket socket, String value) throws IOException {
    var partition =
        new ProduceRequestData.PartitionProduceData()
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(value.getBytes(UTF_8))));
    var request = new ProduceRequestData().setAcks((short) 0);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName("default")
                .setPartitionData(List.of(partition)));
    socket.sendRequest(request, 8);
  }

  /** Returns the head of log 0. */
  private LocalProcess startCluster(int nodeCount) {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, nodeCount, LOG_COUNT)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    return cluster.getProcess(
        cluster.waitUntilWhole(Clusters.TIMEOUT).logs().getFirst().members().getFirst().node());
  }

  private KafkaProducer<String, String> startProducer() {
    startCluster(1);
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            cluster.getKafkaBootstrap(),
            "acks",
            "0",
            "batch.size",
            500,
            "max.request.size",
            4 << 20),
        new StringSerializer(),
        new StringSerializer());
  }
}
