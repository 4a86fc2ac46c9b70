package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.ChainlogException;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.NewEntry;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.protocol.ErrorCode;
import io.chainlog.protocol.TopicNames;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaSocket;
import io.chainlog.testkit.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What Kafka's consumers read after a backfill, a compaction and a restore. */
final class KafkaReadIT {
  private static final LogName LOG = new LogName("parcels", 0);
  private static final String COMPACTION =
      " --config cleanup.policy=compact --config min.compaction.lag.ms=0 --config max.compaction.lag.ms=0";
  private static final int FETCH_VERSION = 11;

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
  void findsEachTimeOfABackfill() {
    startCluster("production", 0);
    createTopic("");
    IntStream.range(0, 400)
        .mapToObj(
            index ->
                client.append(NewEntry.of(LOG, new byte[100_000]).withProducerTimestampMs(index)))
        .toList()
        .forEach(result -> result.join().getOffsetOrThrow());

    var partition = new TopicPartition(LOG.topic(), 0);
    try (var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", cluster.getKafkaBootstrap()),
            new StringDeserializer(),
            new StringDeserializer())) {
      assertThat(consumer.offsetsForTimes(Map.of(partition, 390L), TIMEOUT).get(partition).offset())
          .isEqualTo(390);
      assertThat(consumer.offsetsForTimes(Map.of(partition, 400L), TIMEOUT).get(partition))
          .isNull();
    }
  }

  /** The broker reads every entry from the indexed offset to the match. */
  @Test
  @ExpectedFailure(bug = "long-time-search", message = "start of the scan")
  void startsTheScanOfABackfillNearItsMatch() {
    startCluster("production", 0);
    createTopic("");
    IntStream.range(0, 400)
        .mapToObj(
            index ->
                client.append(NewEntry.of(LOG, new byte[100_000]).withProducerTimestampMs(index)))
        .toList()
        .forEach(result -> result.join().getOffsetOrThrow());

    assertThat(client.findOffsetByProducerTime(LOG, 390).join())
        .as("start of the scan")
        .isBetween(200L, 390L);
  }

  /** The consumer's small fetches keep the rest of its first read at the node. */
  @Test
  void servesNoValueThatACompactionHasRemoved() throws Exception {
    startCluster("production", 0);
    createTopic(COMPACTION);
    int keyCount = 5000;
    IntStream.range(0, keyCount)
        .mapToObj(index -> appendValue("key-" + index))
        .toList()
        .forEach(CompletableFuture::join);
    waitUntilCompacted(keyCount - 1);

    try (var socket = openSocket()) {
      var position = new AtomicLong(listOffsets(fetchRecords(socket, 0, 1, 1)).getLast() + 1);
      long removedOffset = keyCount - 100L;
      client
          .append(NewEntry.ofTombstone(LOG.topic(), ("key-" + removedOffset).getBytes(UTF_8)))
          .join();
      appendValue("last").join();
      createWait("the removal of the value")
          .until(
              () -> {
                position.set(listOffsets(fetchRecords(socket, position.get(), 1, 1)).getLast() + 1);
                return client.getOffsetRange(LOG).join().getCompactedOffset() > keyCount;
              });

      assertThat(listOffsets(fetchRecords(socket, position.get(), 1, 1 << 20)))
          .contains(removedOffset - 1)
          .doesNotContain(removedOffset);
    }
  }

  @Test
  void keepsPositionsOfEarlierEpochsAndReportsTheLostEndAfterARestore() throws Exception {
    String url = directory.resolve("archive").toUri().toString();
    startCluster("production", 0);
    createTopic("");
    appendEntries(10);
    int firstEpoch = fetchLastEpoch();
    LocalProcess node = cluster.getNodes().getFirst();
    node.killProcess();
    node.startProcess();
    Clusters.resumeSoleMembers(cluster);
    appendEntries(10);
    int lastEpoch = fetchLastEpoch();
    archiveLog(url);

    for (int gatewayCount = 0; gatewayCount < 2; gatewayCount++) {
      killCluster();
      startCluster("restored-" + gatewayCount, gatewayCount);
      cli.runCommand("archive restore %s --yes".formatted(url)).assertSuccess();
      long gapEndOffset = client.getLatestOffset(LOG).join();

      try (var socket = openSocket()) {
        assertThat(fetchEndOffset(socket, firstEpoch)).isBetween(10L, 20L);
        assertThat(fetchEndOffset(socket, lastEpoch)).isEqualTo(20);
        assertThat(fetchRecords(socket, 20, 0, 1).lastBatch().orElseThrow().nextOffset())
            .isEqualTo(gapEndOffset);
        assertThat(fetchRecords(socket, createFetch(20, 0, 1), 10).sizeInBytes()).isZero();
        assertThat(listOffsets(fetchRecords(socket, 0, 1 << 20, 1 << 20))).startsWith(0L);
      }
    }
  }

  /** Spark plans each batch as the next {@code maxOffsetsPerTrigger} offsets. */
  @Test
  @ExpectedFailure(bug = "spark-offset-limit", message = "batches of the gap")
  void leavesAGapThatALimitedSparkQueryPasses() throws Exception {
    String url = directory.resolve("archive").toUri().toString();
    startCluster("production", 0);
    createTopic("");
    appendEntries(10);
    archiveLog(url);
    killCluster();
    startCluster("restored", 0);
    cli.runCommand("archive restore %s --yes".formatted(url)).assertSuccess();
    long maxOffsetsPerTrigger = 1_000_000;

    assertThat(client.getLatestOffset(LOG).join() / maxOffsetsPerTrigger)
        .as("batches of the gap")
        .isLessThan(100);
  }

  @Test
  void passesALostEndBehindCompactedOffsets() throws Exception {
    String url = directory.resolve("archive").toUri().toString();
    startCluster("production", 0);
    createTopic(COMPACTION);
    List.of("a", "b", "b").forEach(key -> appendValue(key).join());
    waitUntilCompacted(2);
    archiveLog(url);
    killCluster();
    startCluster("restored", 0);
    cli.runCommand("archive restore %s --yes".formatted(url)).assertSuccess();
    cli.runCommand("archive resume --yes").assertSuccess();
    long newOffset = appendValue("b").join();
    appendValue("c").join();
    // Without an archiver, the log is not trimmed to the end of its newest snapshot.
    createWait("the removal of the earlier value")
        .until(
            () -> client.read(LOG, 1, 10).handle((_, failure) -> failure).join(),
            failure ->
                failure != null
                    && ChainlogException.findErrorCode(failure) == ErrorCode.OFFSET_LOST);

    try (var socket = openSocket()) {
      assertThat(listOffsets(fetchRecords(socket, 1, 1, 1 << 20))).startsWith(newOffset);
    }
  }

  /**
   * Each response is sent at once, as if another partition had records. The consumer's pause
   * outlasts the retention of a read's result.
   */
  @Test
  void servesArchivedRecordsToAConsumerThatFetchesRarely() throws Exception {
    trimToArchive(10);

    try (var socket = openSocket()) {
      List<Long> offsets = listOffsets(fetchRecords(socket, 0, 0, 1 << 20));
      // The first read may still run at the second fetch.
      for (int retryCount = 0; retryCount < 2 && offsets.isEmpty(); retryCount++) {
        Thread.sleep(Duration.ofSeconds(9));
        offsets = listOffsets(fetchRecords(socket, 0, 0, 1 << 20));
      }

      assertThat(offsets).startsWith(0L);
    }
  }

  @Test
  void awaitsNoUnavailableStoreForAConsumerThatMissedAFailure() throws Exception {
    int entryCount = 200;
    trimToArchive(entryCount);
    Path logs = directory.resolve("archive/topics");
    Files.move(logs, directory.resolve("moved"));
    Files.createSymbolicLink(logs, logs);
    Duration readTimeout = Duration.ofSeconds(10);

    try (var slow = openSocket();
        var other = openSocket()) {
      assertThat(fetchRecords(slow, 0, 0, 1 << 20).sizeInBytes()).isZero();
      // The read fails, and its result expires.
      Thread.sleep(readTimeout.plusSeconds(7));
      // These take the memory of all background reads.
      for (int offset = 1; offset < entryCount - 1; offset++) {
        other.callApi(createFetch(offset, 0, 1 << 20), FETCH_VERSION, new FetchResponseData());
      }
      long startNanos = System.nanoTime();
      slow.callApi(createFetch(0, 0, 1 << 20), FETCH_VERSION, new FetchResponseData());

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(readTimeout.minusSeconds(1));
    }
  }

  /** The search would otherwise block the connection beyond the socket's timeout. */
  @Test
  void endsATimeSearchThatMakesNoProgress() throws Exception {
    trimToArchive(10);
    Path logs = directory.resolve("archive/topics");
    Files.move(logs, directory.resolve("moved"));
    Files.createSymbolicLink(logs, logs);

    try (var librdkafka = openLibrdkafkaSocket()) {
      librdkafka.sendRequest(createSearch(), 1);

      assertThat(readSearchResult(librdkafka).errorCode()).isNotZero();
    }
  }

  @Test
  void continuesASlowTimeSearchForAClientThatDoesNotRetry() throws Exception {
    trimToArchive(10);
    Path logs = directory.resolve("archive/topics");
    Path movedLogs = Files.move(logs, directory.resolve("moved"));
    // A read through a link to itself fails with an I/O error.
    Files.createSymbolicLink(logs, logs);

    try (var librdkafka = openLibrdkafkaSocket();
        var other = openSocket()) {
      librdkafka.sendRequest(createSearch(), 1);
      other.sendRequest(createSearch(), 1);
      assertThat(readSearchResult(other).errorCode()).isNotZero();
      Files.delete(logs);
      Files.move(movedLogs, logs);

      assertThat(readSearchResult(librdkafka))
          .returns((short) 0, ListOffsetsPartitionResponse::errorCode)
          .returns(0L, ListOffsetsPartitionResponse::offset);
    }
  }

  @Test
  void respondsWithoutThePartitionOfAnUnreadableSnapshot() throws Exception {
    startCluster("production", /* nodeCount= */ 2, /* gatewayCount= */ 0);
    createTopic(COMPACTION);
    List.of("a", "b", "b").forEach(key -> appendValue(key).join());
    createWait("the trim").until(() -> findLog(LOG.topic()).startOffset() >= 2);
    LocalProcess leader = cluster.getProcess(findLog(LOG.topic()).members().getFirst().node());
    LocalProcess snapshotHolder =
        cluster.getProcess(
            findLog(TopicNames.formatSnapshotTopic(LOG.topic())).members().getFirst().node());
    assertThat(snapshotHolder).isNotSameAs(leader);
    snapshotHolder.pauseProcess();

    try (var socket = new KafkaSocket(cluster.getKafkaAddress(leader))) {
      // A response that waits for the read has that read's error.
      assertThat(fetchRecords(socket, 0, 0, 1 << 20).sizeInBytes()).isZero();

      snapshotHolder.resumeProcess();
      createWait("the compacted records")
          .until(
              () -> listOffsets(fetchRecords(socket, 0, 1, 1 << 20)),
              offsets -> offsets.contains(0L));
    }
  }

  private LogStatus findLog(String topic) {
    return cluster.fetchStatus().logs().stream()
        .filter(log -> log.topic().equals(topic))
        .findFirst()
        .orElseThrow();
  }

  private void trimToArchive(int entryCount) throws IOException {
    startCluster("production", 0);
    createTopic("");
    appendEntries(entryCount);
    archiveLog(directory.resolve("archive").toUri().toString());
    int startOffset = entryCount - 1;
    cli.runCommand("log trim --topic parcels --log 0 --before %d --yes".formatted(startOffset))
        .assertSuccess();
    createWait("the trim").until(() -> findLog(LOG.topic()).startOffset() == startOffset);
  }

  private KafkaSocket openLibrdkafkaSocket() throws IOException {
    KafkaSocket socket = openSocket();
    socket.callApi(
        new ApiVersionsRequestData()
            .setClientSoftwareName("librdkafka")
            .setClientSoftwareVersion("2.13.2"),
        3,
        new ApiVersionsResponseData());
    return socket;
  }

  private static ListOffsetsRequestData createSearch() {
    var partition = new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(1);
    return new ListOffsetsRequestData()
        .setTopics(
            List.of(
                new ListOffsetsRequestData.ListOffsetsTopic()
                    .setName(LOG.topic())
                    .setPartitions(List.of(partition))));
  }

  private static ListOffsetsPartitionResponse readSearchResult(KafkaSocket socket)
      throws IOException {
    return socket
        .readResponse(1, new ListOffsetsResponseData())
        .topics()
        .getFirst()
        .partitions()
        .getFirst();
  }

  private void startCluster(String name, int gatewayCount) {
    startCluster(name, /* nodeCount= */ 1, gatewayCount);
  }

  private void startCluster(String name, int nodeCount, int gatewayCount) {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory.resolve(name), nodeCount, 0)
                .setControllerCount(1)
                .setGatewayCount(gatewayCount)
                .setServesKafka(true)
                .build());
    client = ChainlogClient.connect(cluster.createClientOptions().build(), name);
    cli = Cli.createCli(cluster);
  }

  private void createTopic(String options) {
    cli.runCommand("topic create parcels --logs 1 --chain-length 1 --min-chain-length 1" + options)
        .assertSuccess();
  }

  private void appendEntries(int count) {
    for (int index = 0; index < count; index++) {
      client.append(NewEntry.of(LOG, new byte[1])).join().getOffsetOrThrow();
    }
  }

  private CompletableFuture<Long> appendValue(String key) {
    return client
        .append(NewEntry.of(Destination.ofKey(LOG.topic(), key), new byte[1]))
        .thenApply(result -> result.getOffsetOrThrow());
  }

  private void waitUntilCompacted(long offset) {
    createWait("a snapshot up to offset " + offset)
        .until(() -> client.getOffsetRange(LOG).join().getCompactedOffset() >= offset);
  }

  private void archiveLog(String url) throws IOException {
    cli.runCommand("topic set-archive parcels %s --yes".formatted(url)).assertSuccess();
    Process archiver =
        cli.createProcessBuilder("archive run --interval 200ms")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("archiver.log").toFile())
            .start();
    try {
      createWait("a complete archive")
          .untilAsserted(
              () ->
                  assertThat(cluster.fetchStatus().archives())
                      .isNotEmpty()
                      .allSatisfy(
                          archive ->
                              assertThat(archive.logs().getFirst())
                                  .returns(true, log -> log.confirmed())
                                  .returns(
                                      client
                                          .getLatestOffset(new LogName(archive.topic().name(), 0))
                                          .join(),
                                      log -> log.archivedOffset())));
    } finally {
      archiver.destroyForcibly().onExit().join();
    }
  }

  private KafkaSocket openSocket() throws IOException {
    return new KafkaSocket(cluster.getKafkaBootstrap().getFirst());
  }

  /** The first log's leader epochs are its chain's. */
  private int fetchLastEpoch() {
    long endOffset = client.getLatestOffset(LOG).join();
    return (int) client.findEntry(LOG, endOffset - 1).join().orElseThrow().getEpoch();
  }

  private static long fetchEndOffset(KafkaSocket socket, int leaderEpoch) {
    var request = new OffsetForLeaderEpochRequestData();
    request
        .topics()
        .add(
            new OffsetForLeaderTopic()
                .setTopic(LOG.topic())
                .setPartitions(
                    List.of(new OffsetForLeaderPartition().setLeaderEpoch(leaderEpoch))));
    return createWait("the end of an epoch")
        .until(
            () ->
                socket
                    .callApi(request, 3, new OffsetForLeaderEpochResponseData())
                    .topics()
                    .find(LOG.topic())
                    .partitions()
                    .getFirst(),
            partition -> partition.errorCode() == 0)
        .endOffset();
  }

  private static FetchRequestData createFetch(long offset, int minBytes, int maxBytes) {
    var partition =
        new FetchRequestData.FetchPartition().setFetchOffset(offset).setPartitionMaxBytes(maxBytes);
    return new FetchRequestData()
        .setMinBytes(minBytes)
        .setMaxWaitMs(minBytes == 0 ? 0 : 30_000)
        .setTopics(
            List.of(
                new FetchRequestData.FetchTopic()
                    .setTopic(LOG.topic())
                    .setPartitions(List.of(partition))));
  }

  private static MemoryRecords fetchRecords(
      KafkaSocket socket, long offset, int minBytes, int maxBytes) {
    return fetchRecords(socket, createFetch(offset, minBytes, maxBytes), FETCH_VERSION);
  }

  private static MemoryRecords fetchRecords(
      KafkaSocket socket, FetchRequestData request, int version) {
    return (MemoryRecords)
        createWait("a fetch without an error")
            .until(
                () ->
                    socket
                        .callApi(request, version, new FetchResponseData())
                        .responses()
                        .getFirst()
                        .partitions()
                        .getFirst(),
                partition -> partition.errorCode() == 0)
            .records();
  }

  private static List<Long> listOffsets(MemoryRecords records) {
    var offsets = new ArrayList<Long>();
    for (Record record : records.records()) {
      offsets.add(record.offset());
    }
    return offsets;
  }
}
