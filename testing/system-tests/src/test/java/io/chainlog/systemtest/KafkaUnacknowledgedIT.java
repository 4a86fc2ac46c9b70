package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.function.Predicate.isEqual;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaLoad;
import io.chainlog.systemtest.support.KafkaSocket;
import io.chainlog.testkit.ExpectedFailure;
import java.io.IOException;
import java.net.ConnectException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Producers with {@code acks=0}, which learn of no refusal, on nodes with default settings. */
final class KafkaUnacknowledgedIT {
  private static final int LOG_COUNT = 3;
  private static final String TOPIC_CREATION =
      "topic create parcels --logs 1 --chain-length 1 --min-chain-length 1 --config kafka.allow.non.idempotent=true";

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
  @ExpectedFailure(bug = "acks-0", message = "values after the crash")
  void storesABatchThatWasSentBeforeACrash() throws IOException {
    LocalProcess node = startCluster(1);
    try (var socket = new KafkaSocket(cluster.getKafkaAddress(node))) {
      sendValue(socket, "first");
      waitForValues("first");
      node.pauseProcess();
      sendValue(socket, "sent");
      node.killProcess();
    }
    node.startProcess();
    Clusters.resumeSoleMembers(cluster);

    assertThat(Cli.createCli(cluster).runCommand("read --log 0").assertSuccess().getLines())
        .as("values after the crash")
        .containsExactly("first", "sent");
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

  /** The batches stand for a send buffer that a slow link delivers in 4 s. */
  @Test
  void readsUntilAProducerHasClosedItsConnection() throws Exception {
    startCluster(1);
    String[] values = IntStream.range(0, 40).mapToObj(Integer::toString).toArray(String[]::new);
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      socket.callApi(
          new ApiVersionsRequestData().setClientSoftwareName("librdkafka"),
          3,
          new ApiVersionsResponseData());
      sendValue(socket, "x".repeat(2 << 20));
      assertThat(socket.getInput().read()).isEqualTo(-1);
      for (String value : values) {
        sendValue(socket, value);
        Thread.sleep(100);
      }
    }

    waitForValues(values);
  }

  @Test
  void failsTheFirstWriteAfterItHasClosedAConnection() throws IOException {
    startCluster(1);
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      sendValue(socket, "x".repeat(2 << 20));
      assertThat(socket.getInput().read()).isEqualTo(-1);
      Clusters.createWait("the close")
          .until(() -> Clusters.readMetrics(cluster).contains("kafka_connections 0"));

      assertThatThrownBy(() -> sendValue(socket, "scan")).isInstanceOf(IOException.class);
    }
  }

  @Test
  void failsTheFirstWriteAfterACrash() throws IOException {
    LocalProcess leader = startCluster(1);
    try (var socket = new KafkaSocket(cluster.getKafkaAddress(leader))) {
      sendValue(socket, "first");
      waitForValues("first");
      leader.killProcess();

      assertThatThrownBy(() -> sendValue(socket, "scan")).isInstanceOf(IOException.class);
    }
  }

  @Test
  void storesNoDelayedBatchInARecreatedTopic() throws IOException {
    assertThat(recreateTopicDuringThrottle("parcels")).containsExactly("later");
  }

  @Test
  @ExpectedFailure(bug = "acks-0-in-recreated-topic", message = "records of the new topic")
  void storesNoBatchInARecreatedTopicBehindTheQuotaOfAnother() throws IOException {
    assertThat(recreateTopicDuringThrottle("default"))
        .as("records of the new topic")
        .containsExactly("later");
  }

  /** Returns the values of the new {@code parcels}. */
  private List<String> recreateTopicDuringThrottle(String throttledTopic) throws IOException {
    String address = startQuotaCluster();
    Cli cli = Cli.createCli(cluster);
    cli.runCommand("quota set topic " + throttledTopic + " 1kB").assertSuccess();
    try (var socket = new KafkaSocket(address)) {
      sendValue(socket, "parcels", "first");
      waitForThrottle(socket, throttledTopic, 30_000);
      sendValue(socket, "parcels", "delayed");
    }
    cli.runCommand("topic delete parcels --yes").assertSuccess();
    // The name stays free for half of the throttle, unless the batch is refused earlier.
    long endNanos = System.nanoTime() + Duration.ofSeconds(5).toNanos();
    Clusters.createWait("the refusal")
        .until(() -> hasNoConnection() || System.nanoTime() - endNanos > 0);
    cli.runCommand(TOPIC_CREATION).assertSuccess();
    Clusters.createWait("the end of the delayed input").until(this::hasNoConnection);

    // The same node appends this after any batch that it has accepted.
    try (var socket = new KafkaSocket(address)) {
      sendValue(socket, "parcels", "later");
    }
    return Clusters.createWait("the later record")
        .until(
            () -> cli.runCommand("read --topic parcels --log 0").getLines(),
            values -> values.contains("later"));
  }

  /** Uses {@code acks=1}, because only a response shows that the throttle has started. */
  private static void waitForThrottle(KafkaSocket socket, String topic, int valueBytes) {
    ProduceRequestData request = createRequest(topic, "x".repeat(valueBytes), 0).setAcks((short) 1);
    Clusters.createWait("a throttle")
        .until(
            () -> socket.callApi(request, 7, new ProduceResponseData()).throttleTimeMs(),
            throttleMs -> throttleMs > 10_000);
  }

  private boolean hasNoConnection() throws IOException {
    return Clusters.readMetrics(cluster).contains("kafka_connections 0");
  }

  @Test
  @ExpectedFailure(bug = "quota-delays-other-topics", message = "values during the throttle")
  void storesABatchOfAnotherTopicDuringAThrottle() throws Exception {
    try (var socket = new KafkaSocket(startQuotaCluster())) {
      waitForThrottle(socket, "default", 30_000);
      sendValue(socket, "parcels", "scan");
      Thread.sleep(Duration.ofSeconds(2));

      assertThat(Cli.createCli(cluster).runCommand("read --topic parcels --log 0").getLines())
          .as("values during the throttle")
          .containsExactly("scan");
    }
  }

  /** Together, the delayed requests exceed the memory for partly received ones. */
  @Test
  void closesNoConnectionThatAQuotaDelays() throws Exception {
    String address = startQuotaCluster();
    int connectionCount = 40;
    ProduceRequestData largeRequest =
        createRequest("parcels", "x".repeat(1_000_000), 0).setAcks((short) 1);
    var tasks = new ArrayList<Callable<ProduceResponseData>>();
    for (int index = 0; index < connectionCount; index++) {
      tasks.add(
          () -> {
            try (var socket = new KafkaSocket(address)) {
              waitForThrottle(socket, "default", 10_000);
              return socket.callApi(largeRequest, 7, new ProduceResponseData());
            }
          });
    }

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<ProduceResponseData> response : executor.invokeAll(tasks)) {
        assertThat(response.get().responses()).hasSize(1);
      }
    }
    assertThat(Clusters.readMetrics(cluster)).doesNotContain("cause=\"stalled\"");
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
    sendValue(socket, "default", value);
  }

  private static void sendValue(KafkaSocket socket, String topic, String value) throws IOException {
    socket.sendRequest(createRequest(topic, value, System.currentTimeMillis()), 8);
  }

  private static ProduceRequestData createRequest(String topic, String value, long timestampMs) {
    var partition =
        new ProduceRequestData.PartitionProduceData()
            .setRecords(
                MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(timestampMs, value.getBytes(UTF_8))));
    var request = new ProduceRequestData().setAcks((short) 0);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(topic)
                .setPartitionData(List.of(partition)));
    return request;
  }

  /**
   * Returns the address of a node with a quota for {@code default}, and none for {@code parcels}.
   */
  private String startQuotaCluster() {
    // This heap gives partly received requests 32 MiB.
    LocalProcess node =
        startCluster(Clusters.createOptions(directory, 1, LOG_COUNT).addNodeJvmOption("-Xmx256m"));
    Cli cli = Cli.createCli(cluster);
    cli.runCommand("quota set topic default 1kB").assertSuccess();
    cli.runCommand("topic set-config default kafka.allow.non.idempotent=true --yes")
        .assertSuccess();
    cli.runCommand(TOPIC_CREATION).assertSuccess();
    return cluster.getKafkaAddress(node);
  }

  /** Returns the head of log 0. */
  private LocalProcess startCluster(int nodeCount) {
    return startCluster(Clusters.createOptions(directory, nodeCount, LOG_COUNT));
  }

  private LocalProcess startCluster(LocalClusterOptions.Builder options) {
    cluster = LocalCluster.startCluster(options.setControllerCount(1).setServesKafka(true).build());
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
