package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogClient;
import io.chainlog.kafka.cluster.LeaderEpochs;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.launcher.Ports;
import io.chainlog.protocol.EntryExtension;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaSocket;
import io.chainlog.testkit.ExpectedFailure;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The request sequences that Kafka's clients send after errors, and slow connections. */
final class KafkaProtocolIT {
  private static final int PRODUCE_VERSION = 8;
  private static final long PRODUCER_ID = 7;
  private static final String OVERSIZED_VALUE = "x".repeat(2 << 20);

  @TempDir Path directory;
  private final List<KafkaSocket> sockets = new ArrayList<>();
  private LocalCluster cluster;
  private KafkaSocket socket;
  private String topic = "default";
  private long recordTimestampMs = 1;

  @AfterEach
  void killCluster() throws IOException {
    if (cluster != null) {
      cluster.close();
    }
    for (KafkaSocket each : sockets) {
      each.close();
    }
  }

  @Test
  void passesNoFurtherBatchToALogThatCannotCommit() throws Exception {
    startCluster(3, 1);
    topic = "parcels";
    runCommand("topic create parcels --logs 1 --min-chain-length 3");
    var members =
        cluster.waitUntilWhole(Clusters.TIMEOUT).logs().stream()
            .filter(log -> log.topic().equals(topic))
            .findAny()
            .orElseThrow()
            .members();
    socket = openSocket(cluster.getNodes().indexOf(cluster.getProcess(members.getFirst().node())));
    LocalProcess tail = cluster.getProcess(members.getLast().node());
    produceUntilStored(0, 0, "before");
    tail.killProcess();

    assertThat(produceValue(0, 1, "expired")).isEqualTo(Errors.REQUEST_TIMED_OUT);
    assertThat(produceValue(0, 2, "renumbered")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    assertThat(produceValue(1, 0, "renumbered")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    tail.startProcess();
    produceUntilStored(2, 0, "renumbered");

    assertThat(readValues()).containsOnlyOnce("renumbered");
  }

  @Test
  void delaysAPermanentRefusalUntilTheBatchIsTheProducersOldest() throws Exception {
    startCluster(1, 1);

    assertThat(produceValue(0, 1, OVERSIZED_VALUE)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceValue(0, 1, OVERSIZED_VALUE)).isEqualTo(Errors.MESSAGE_TOO_LARGE);
    assertThat(produceValue(1, 0, "first")).isEqualTo(Errors.NONE);
    assertThat(produceValue(1, 1, OVERSIZED_VALUE)).isEqualTo(Errors.MESSAGE_TOO_LARGE);
  }

  @Test
  void continuesAfterAGapOnlyOnceTheProducerHasAbandonedIt() throws Exception {
    startCluster(1, 1);

    assertThat(produceValue(0, 5, "first")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceValue(0, 6, "second")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceValue(0, 5, "first")).isEqualTo(Errors.NONE);
    assertThat(produceValue(0, 6, "second")).isEqualTo(Errors.NONE);
    assertThat(produceValue(0, 5, "first")).isEqualTo(Errors.NONE);

    assertThat(readValues()).containsExactly("first", "second");
  }

  @Test
  void storesNoAbandonedBatchAfterALaterOne() throws Exception {
    startCluster(1, 1);
    produceUntilStored(0, 0, "first");
    KafkaSocket abandoned = socket;
    socket = openSocket(0);
    produceUntilStored(0, 2, "latest");

    // The kernel retransmits the requests of a closed connection.
    socket = abandoned;
    assertThat(produceValue(0, 1, "expired")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

    assertThat(produceValue(0, 0, "first")).as("a stored batch").isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("first", "latest");
  }

  @Test
  void continuesAfterAGapWhenRetriesOfKafkaJsHaveNewTimestamps() throws Exception {
    startCluster(1, 1);
    socket.setClientId("scanner-awaits-sends");

    assertThat(produceAsKafkaJs(5)).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    assertThat(produceAsKafkaJs(5)).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("scan");
  }

  @Test
  void refusesKafkaJsOnAConnectionThatItReopensAfterOneRequest() throws Exception {
    startCluster(1, 1);
    socket.setCorrelationId(1);

    assertThat(produceAsKafkaJs(0)).isEqualTo(Errors.POLICY_VIOLATION);
  }

  private Errors produceAsKafkaJs(int sequence) throws IOException {
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            /* initialOffset= */ 0,
            Compression.NONE,
            PRODUCER_ID,
            (short) 0,
            sequence,
            /* partitionLeaderEpoch= */ 0,
            new SimpleRecord(recordTimestampMs++, "scan".getBytes(UTF_8)));
    var response = socket.callApi(createRequest(batch), 7, new ProduceResponseData());
    return Errors.forCode(
        response.responses().iterator().next().partitionResponses().getFirst().errorCode());
  }

  @Test
  void storesNoNewBatchAheadOfBatchesWhoseSequencesWereLowered() throws Exception {
    startCluster(1, 1);
    produceUntilStored(0, 0, "first");
    assertThat(sendBatch(createRequest(0, 1, OVERSIZED_VALUE, "failed")).errorCode())
        .isEqualTo(Errors.MESSAGE_TOO_LARGE.code());
    assertThat(produceValue(0, 3, "second")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);

    // Java's client 2.4 now lowers its sequences by 2, and sends a new batch before the retry.
    assertThat(produceValue(0, 2, "third")).isEqualTo(Errors.NOT_ENOUGH_REPLICAS);
    produceUntilStored(0, 1, "second");
    produceUntilStored(0, 2, "third");
    assertThat(readValues()).containsExactly("first", "second", "third");
  }

  @Test
  void findsTheLostRangeInWhichASearchByTimeEnds() throws Exception {
    recordTimestampMs = EntryExtension.NO_TIMESTAMP;
    startCluster(1, 1);
    produceUntilStored(0, 0, "first");
    long firstTimeMs = produceBatch(0, 0, "first").logAppendTimeMs();
    Clusters.createWait("a later time").until(() -> System.currentTimeMillis() > firstTimeMs + 100);
    long lostTimeMs = produceBatch(0, 1, "lost-value").logAppendTimeMs();
    produceUntilStored(0, 2, "last");
    LocalProcess node = cluster.getNodes().getFirst();
    node.stopProcess();
    Clusters.corruptValue(node.getDataDirectory(), "lost-value");
    node.startProcess();
    Cli cli = Cli.createCli(cluster);
    Clusters.createWait("the acceptance of the loss")
        .untilAsserted(
            () -> {
              var _ = cli.runCommand("read --log 0 --timeout 1s");
              cli.runCommand("log accept-data-loss --log 0 --lost-entries 1 --yes").assertSuccess();
            });

    socket = openSocket(0);
    var partition = new ListOffsetsRequestData.ListOffsetsPartition().setTimestamp(lostTimeMs);
    var request =
        new ListOffsetsRequestData()
            .setTopics(
                List.of(
                    new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(topic)
                        .setPartitions(List.of(partition))));
    Clusters.createWait("the offset of the lost range")
        .until(
            () ->
                socket
                        .callApi(request, 1, new ListOffsetsResponseData())
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .offset()
                    == 1);
  }

  @Test
  void refusesABatchAboveAQuotaWithACodeThatLibrdkafkaDoesNotCount() throws Exception {
    startCluster(1, 1);
    runCommand("quota set topic default 1kB");
    var sequence = new AtomicInteger();

    // A new connection has no throttle, so the debt grows until the head refuses a batch.
    PartitionProduceResponse refusal =
        Clusters.createWait("a refusal by the quota")
            .until(
                () -> {
                  socket = openSocket(0);
                  return produceBatch(0, sequence.getAndIncrement(), "x".repeat(500_000));
                },
                response -> response.errorCode() != 0);

    assertThat(refusal.errorMessage()).contains("QUOTA_EXCEEDED");
    assertThat(Errors.forCode(refusal.errorCode())).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
  }

  @Test
  void reportsAReusedSequenceAsOutOfOrder() throws Exception {
    startCluster(1, 1);
    produceUntilStored(0, 0, "first");

    assertThat(produceValue(0, 0, "second")).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    assertThat(produceValue(Short.MAX_VALUE, 0, OVERSIZED_VALUE))
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  /** After a broken connection, Sarama merges its unanswered batch with new records. */
  @Test
  void confirmsNoNewRecordInTheRetryOfATrimmedBatch() throws Exception {
    startCluster(1, 1);
    socket.callApi(new ApiVersionsRequestData(), 0, new ApiVersionsResponseData());
    produceUntilStored(0, 0, "first");
    runCommand("log trim --log 0 --before 1 --yes");
    Clusters.createWait("the trim")
        .until(() -> produceValue(0, 0, "first") == Errors.DUPLICATE_SEQUENCE_NUMBER);

    assertThat(Errors.forCode(sendBatch(createRequest(0, 0, "first", "new")).errorCode()))
        .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void givesNoRecordOfATrimmedBatchAValidOffset() throws Exception {
    startCluster(1, 1);
    socket.callApi(new ApiVersionsRequestData(), 0, new ApiVersionsResponseData());
    produceUntilStored(0, 0, "first");
    produceUntilStored(0, 1, "second");
    runCommand("log trim --log 0 --before 1 --yes");
    Clusters.createWait("the trim")
        .until(() -> produceValue(0, 0, "first") == Errors.DUPLICATE_SEQUENCE_NUMBER);

    assertThat(produceBatch(0, 0, "first").baseOffset() + 1_000_000).isNegative();
    // librdkafka before 1.4 sends version 0, and Java's client before 2.4 sends version 1 or 2.
    for (int version = 0; version <= 2; version++) {
      socket.callApi(new ApiVersionsRequestData(), version, new ApiVersionsResponseData());
      assertThat(produceBatch(0, 0, "first").baseOffset())
          .isEqualTo(version == 0 ? Integer.MIN_VALUE : -1);
    }
    for (String name : List.of("librdkafka", "apache-kafka-java")) {
      socket.callApi(
          new ApiVersionsRequestData().setClientSoftwareName(name),
          3,
          new ApiVersionsResponseData());
      assertThat(produceBatch(0, 0, "first").baseOffset())
          .isEqualTo(name.equals("librdkafka") ? Integer.MIN_VALUE : -1);
    }
    socket.callApi(
        new ApiVersionsRequestData().setClientSoftwareName("kafka-python"),
        3,
        new ApiVersionsResponseData());
    assertThat(produceValue(0, 0, "first")).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
    // kafka-python sends ApiVersions only on its bootstrap connection.
    socket = openSocket(0);
    assertThat(produceValue(0, 0, "first")).isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
  }

  @Test
  void storesUnacknowledgedBatchesAfterTheProducerDisconnects() throws Exception {
    startCluster(1, 1);
    for (int sequence = 0; sequence < 200; sequence++) {
      socket.sendRequest(createRequest(0, sequence, "scan").setAcks((short) 0), PRODUCE_VERSION);
    }
    socket.close();

    Clusters.createWait("all records").untilAsserted(() -> assertThat(readValues()).hasSize(200));
  }

  @Test
  void keepsConnectionsThatReadResponsesSlowly() throws Exception {
    FetchRequestData fetch = prepareLargeFetch();
    var readers = new ArrayList<Callable<Boolean>>();
    for (int index = 0; index < 8; index++) {
      KafkaSocket reader = openSocket(0);
      readers.add(() -> fetchSlowly(reader, fetch));
    }

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> result : executor.invokeAll(readers)) {
        assertThat(result.get()).as("the connection is open").isTrue();
      }
    }
  }

  @Test
  void boundsTheMemoryOfUnreadResponses() throws Exception {
    startCluster(1, 1);
    // The response must exceed the kernel's send buffer, which grows to 4 MiB.
    List<String> groups = IntStream.range(0, 15).mapToObj(index -> "group-" + index).toList();
    waitForCoordinator();
    for (String group : groups) {
      createStableGroup(group, new byte[600_000]);
    }
    for (int index = 0; index < 60; index++) {
      openSocket(0).sendRequest(new DescribeGroupsRequestData().setGroups(groups), 0);
    }

    Clusters.createWait("a closed connection")
        .until(() -> Clusters.readMetrics(cluster).contains("cause=\"stalled\""));
    assertThat(produceValue(0, 0, "first")).isEqualTo(Errors.NONE);
    assertThat(cluster.getNodes().getFirst().getLogFile()).content().doesNotContain("OutOfMemory");
  }

  @Test
  void acceptsProducersWithoutIdempotenceInALocalClusterOnlyOnRequest() throws Exception {
    Cli cli = Cli.createCli(directory);
    String command =
        "cluster start --nodes 1 --controllers 1 --logs 1 --dir " + directory.resolve("cluster");
    cli.runCommand(command + " --base-port " + Ports.reserveRange(7)).assertSuccess();
    cluster = LocalCluster.openCluster(directory.resolve("cluster"));
    ProduceRequestData request =
        createRequest(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])));
    socket = openSocket(0);
    assertThat(sendBatch(request).errorCode()).isEqualTo(Errors.POLICY_VIOLATION.code());

    cluster.stopCluster();
    cli.runCommand(command + " --kafka-allow-non-idempotent").assertSuccess();
    // A LocalCluster ends only the processes that ran when it was opened, and its own.
    cluster = LocalCluster.openCluster(cluster.getDirectory());
    socket = openSocket(0);
    Clusters.createWait("the acknowledgement").until(() -> sendBatch(request).errorCode() == 0);
  }

  @Test
  void createsNoCheckpointTopicInAClusterWithoutTopics() throws Exception {
    startCluster(3, 1);
    runCommand("topic delete default --yes");
    var metadata = new MetadataRequestData().setTopics(null);
    Clusters.createWait("the deletion")
        .until(() -> socket.callApi(metadata, 1, new MetadataResponseData()).topics().isEmpty());

    var request = new FindCoordinatorRequestData().setKey("billing");
    assertThat(socket.callApi(request, 0, new FindCoordinatorResponseData()).errorCode())
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
    assertThat(cluster.fetchStatus().logs()).isEmpty();
    runCommand("topic create parcels --logs 1");
    waitForCoordinator();
  }

  @Test
  void describesMoreGroupsThanTheCoordinatorCanLoad() throws Exception {
    startCluster(1, 1);
    waitForCoordinator();
    var request =
        new DescribeGroupsRequestData()
            .setGroups(IntStream.range(0, 8500).mapToObj(index -> "group-" + index).toList());

    assertThat(
            socket.callApi(request, 0, new DescribeGroupsResponseData()).groups().stream()
                .map(group -> group.groupState())
                .distinct())
        .containsExactly("Dead");
  }

  @ParameterizedTest
  @ValueSource(strings = {"librdkafka", "apache-kafka-java"})
  void refusesRenumberedBatchesThatMayBeStored(String softwareName) throws Exception {
    startCluster(1, 1);
    // The producer loses these responses with its connection.
    assertThat(sendBatch(createRequest(0, 0, "a", "b", "c")).errorCode()).isZero();
    assertThat(sendBatch(createRequest(0, 3, "d", "e")).errorCode()).isZero();
    socket = openSocket(0);
    socket.callApi(
        new ApiVersionsRequestData().setClientSoftwareName(softwareName),
        3,
        new ApiVersionsResponseData());

    // Record "a" has expired at the producer.
    assertThat(sendBatch(createRequest(1, 0, "b", "c")).errorCode())
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
    assertThat(sendBatch(createRequest(2, 0, "d", "e")).errorCode())
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
    assertThat(produceValue(3, 0, "f")).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("a", "b", "c", "d", "e", "f");
  }

  @Test
  void storesEqualRecordsOfANewEpochThatCannotBeRepetitions() throws Exception {
    startCluster(1, 1);
    produceUntilStored(0, 0, "ping");
    // With socket.max.fails=0, librdkafka ignores a late response and keeps its connection.
    assertThat(produceValue(1, 0, "ping")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(produceAfterBackoff(2, "ping")).isEqualTo(Errors.NONE);
    socket = openSocket(0);

    assertThat(produceValue(3, 0, "ping")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(produceAfterBackoff(4, "ping")).isEqualTo(Errors.NONE);
    assertThat(readValues()).hasSize(3);
  }

  @Test
  void endsTheRefusalsOfEqualRecordsAfterOneFailedRecord() throws Exception {
    startCluster(1, 2);
    var sequences = new int[2];
    var epoch = new AtomicInteger();
    var refusalCount = new AtomicInteger();
    // As in librdkafka, each failure raises the epoch of all partitions.
    Callable<Boolean> round =
        () -> {
          int firstEpoch = epoch.get();
          int storedCount = 0;
          for (int partition = 0; partition < sequences.length; partition++) {
            Errors error;
            do {
              ProduceRequestData request = createRequest(epoch.get(), sequences[partition], "ping");
              request.topicData().iterator().next().partitionData().getFirst().setIndex(partition);
              error = Errors.forCode(sendBatch(request).errorCode());
              if (error == Errors.UNKNOWN_SERVER_ERROR) {
                refusalCount.incrementAndGet();
                epoch.incrementAndGet();
                Arrays.fill(sequences, 0);
              }
            } while (error == Errors.UNKNOWN_SERVER_ERROR);
            if (error == Errors.NONE) {
              sequences[partition]++;
              storedCount++;
            }
          }
          return storedCount == sequences.length && epoch.get() == firstEpoch;
        };
    Clusters.createWait("a round without a failure").until(round);

    epoch.incrementAndGet();
    Arrays.fill(sequences, 0);

    Clusters.createWait("the end of the refusals").until(round);
    assertThat(refusalCount).hasPositiveValue();
  }

  @Test
  void storesAnEqualRecordOfANewEpochOnlyIfItsTimestampIsLater() throws Exception {
    startCluster(1, 1);
    produceUntilStored(0, 0, "ping");
    recordTimestampMs++;
    assertThat(produceValue(1, 0, "ping")).isEqualTo(Errors.NONE);
    recordTimestampMs--;
    assertThat(produceValue(1, 1, "earlier event")).isEqualTo(Errors.NONE);
    recordTimestampMs++;

    assertThat(produceValue(2, 0, "ping")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void comparesTheStoredTimestampsOfAnotherConnection() throws Exception {
    startCluster(1, 1);
    produceUntilStored(0, 0, "ping");
    socket = openSocket(0);
    recordTimestampMs++;
    assertThat(produceValue(1, 0, "ping")).isEqualTo(Errors.NONE);
    recordTimestampMs = EntryExtension.NO_TIMESTAMP;
    produceUntilStored(1, 1, "stored before the finalization");
    socket = openSocket(0);
    recordTimestampMs = 5;

    assertThat(produceValue(2, 0, "stored before the finalization"))
        .isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void comparesRecordsWhoseTimestampsOnlyAnotherConnectionKnows() throws Exception {
    startCluster(1, 1);
    recordTimestampMs = 5;
    produceUntilStored(0, 0, "ping");
    socket = openSocket(0);
    recordTimestampMs = 1;
    produceUntilStored(0, 1, "earlier event");
    recordTimestampMs = 5;

    assertThat(produceValue(1, 0, "ping")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
  }

  @Test
  void delaysLaterRecordsWhileARefusalMayCauseFurtherEpochs() throws Exception {
    startCluster(1, 1);
    produceUntilStored(0, 0, "ping");
    long startNanos = System.nanoTime();
    assertThat(produceValue(1, 0, "ping")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    recordTimestampMs++;

    assertThat(produceAfterBackoff(2, "ping")).isEqualTo(Errors.NONE);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThan(Duration.ofSeconds(1));
  }

  @Test
  void refusesRenumberedBatchesThatMayBeTrimmed() throws Exception {
    startCluster(1, 1);
    socket.callApi(new ApiVersionsRequestData(), 0, new ApiVersionsResponseData());
    assertThat(sendBatch(createRequest(0, 0, "a", "b")).errorCode()).isZero();
    produceUntilStored(0, 2, "c");
    runCommand("log trim --log 0 --before 2 --yes");
    Clusters.createWait("the trim")
        .until(
            () ->
                sendBatch(createRequest(0, 0, "a", "b")).errorCode()
                    == Errors.DUPLICATE_SEQUENCE_NUMBER.code());
    socket = openSocket(0);

    assertThat(produceValue(1, 0, "b")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(produceValue(2, 0, "c")).isEqualTo(Errors.UNKNOWN_SERVER_ERROR);
    assertThat(produceValue(3, 0, "d")).isEqualTo(Errors.NONE);
    assertThat(readValues()).containsExactly("c", "d");
  }

  /** The server cannot tell the new record from the renumbered one of the test above. */
  @Test
  @ExpectedFailure(bug = "expiry-after-trim", message = "result of a new record")
  void storesANewRecordOfANewEpochAfterATrim() throws Exception {
    startCluster(1, 1);
    socket.callApi(new ApiVersionsRequestData(), 0, new ApiVersionsResponseData());
    produceUntilStored(0, 0, "first");
    runCommand("log trim --log 0 --before 1 --yes");
    Clusters.createWait("the trim")
        .until(() -> produceValue(0, 0, "first") == Errors.DUPLICATE_SEQUENCE_NUMBER);

    assertThat(produceValue(1, 0, "new")).as("result of a new record").isEqualTo(Errors.NONE);
  }

  @Test
  @ExpectedFailure(bug = "java-equal-records", message = "result of an equal record")
  void storesAnEqualRecordOfJavasClientAfterAnAcknowledgedOne() throws Exception {
    startCluster(1, 1);
    socket = openNamedSocket(0, "apache-kafka-java");
    produceUntilStored(0, 0, "ping");

    assertThat(produceValue(1, 0, "ping")).as("result of an equal record").isEqualTo(Errors.NONE);
  }

  @Test
  void storesALaterRecordOfANewEpochAfterATrimAndAReconnection() throws Exception {
    startCluster(1, 1);
    produceUntilStored(0, 0, "first");
    produceUntilStored(0, 1, "second");
    runCommand("log trim --log 0 --before 1 --yes");
    Clusters.createWait("the trim").until(() -> produceValue(0, 0, "first") != Errors.NONE);
    socket = openSocket(0);
    recordTimestampMs++;

    assertThat(produceValue(1, 0, "third")).isEqualTo(Errors.NONE);
  }

  @Test
  void storesNoDelayedOriginalOfARenumberedBatch() throws Exception {
    startCluster(1, 1);
    produceUntilStored(0, 0, "first");
    KafkaSocket abandoned = socket;
    socket = openSocket(0);
    produceUntilStored(1, 0, "invoice");
    // This request was held up, as by a paused leader.
    socket = abandoned;
    var _ = produceValue(0, 1, "invoice");

    assertThat(readValues()).as("records after a new epoch").containsOnlyOnce("invoice");
  }

  @Test
  void givesALeaderEpochToRecordsThatAnotherNodeHasServed() throws Exception {
    startCluster(2, 1);
    topic = "parcels";
    runCommand("topic create parcels --logs 1 --chain-length 1 --min-chain-length 1");
    Cli.createCli(cluster).runCommand("append --topic parcels --log 0", "scan\n").assertSuccess();
    var log =
        cluster.waitUntilWhole(Clusters.TIMEOUT).logs().stream()
            .filter(each -> each.topic().equals(topic))
            .findAny()
            .orElseThrow();
    int leaderEpoch = LeaderEpochs.toLeaderEpoch(log.logId(), log.epoch());
    var partition =
        new FetchRequestData.FetchPartition()
            .setCurrentLeaderEpoch(leaderEpoch)
            .setPartitionMaxBytes(1000);
    var fetch =
        new FetchRequestData()
            .setTopics(
                List.of(
                    new FetchRequestData.FetchTopic()
                        .setTopic(topic)
                        .setPartitions(List.of(partition))));
    socket =
        openSocket(
            1 - cluster.getNodes().indexOf(cluster.getProcess(log.members().getFirst().node())));

    var response =
        Clusters.createWait("the record")
            .until(
                () ->
                    socket
                        .callApi(fetch, 11, new FetchResponseData())
                        .responses()
                        .getFirst()
                        .partitions()
                        .getFirst(),
                fetched -> fetched.errorCode() == 0);

    assertThat(((MemoryRecords) response.records()).firstBatch().partitionLeaderEpoch())
        .isEqualTo(leaderEpoch);
  }

  @Test
  void refusesListOffsetsOfAnUnreadableLogBeforeTheNativeTimeout() throws Exception {
    var partition =
        new ListOffsetsRequestData.ListOffsetsPartition()
            .setTimestamp(-1)
            .setCurrentLeaderEpoch(killHeadOfStrictChain());
    var request =
        new ListOffsetsRequestData()
            .setTopics(
                List.of(
                    new ListOffsetsRequestData.ListOffsetsTopic()
                        .setName(topic)
                        .setPartitions(List.of(partition))));

    Clusters.createWait("the refusal")
        .until(
            () -> {
              long startNanos = System.nanoTime();
              var response = socket.callApi(request, 4, new ListOffsetsResponseData());
              assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                  .isLessThan(Duration.ofSeconds(9));
              short code = response.topics().getFirst().partitions().getFirst().errorCode();
              if (code == Errors.FENCED_LEADER_EPOCH.code()) {
                partition.setCurrentLeaderEpoch(partition.currentLeaderEpoch() + 1);
              }
              return code == Errors.NOT_LEADER_OR_FOLLOWER.code();
            });
  }

  /** Connects to the survivor, and returns the leader epoch before the failure. */
  private int killHeadOfStrictChain() throws IOException {
    startCluster(2, 1);
    topic = "parcels";
    runCommand("topic create parcels --logs 1 --chain-length 2 --min-chain-length 2");
    var log =
        cluster.waitUntilWhole(Clusters.TIMEOUT).logs().stream()
            .filter(each -> each.topic().equals(topic))
            .findAny()
            .orElseThrow();
    socket =
        openSocket(cluster.getNodes().indexOf(cluster.getProcess(log.members().getLast().node())));
    cluster.getProcess(log.members().getFirst().node()).killProcess();
    return LeaderEpochs.toLeaderEpoch(log.logId(), log.epoch());
  }

  @Test
  void refusesQueriesOfAnUnreadableLogBeforeTheNativeTimeout() throws Exception {
    int leaderEpoch = killHeadOfStrictChain();
    var request = new OffsetForLeaderEpochRequestData();
    request
        .topics()
        .add(
            new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                .setTopic(topic)
                .setPartitions(
                    List.of(
                        new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition()
                            .setLeaderEpoch(leaderEpoch))));

    Clusters.createWait("the refusal")
        .until(
            () -> {
              long startNanos = System.nanoTime();
              var response = socket.callApi(request, 3, new OffsetForLeaderEpochResponseData());
              assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
                  .isLessThan(Duration.ofSeconds(9));
              return response.topics().find(topic).partitions().getFirst().errorCode()
                  == Errors.NOT_LEADER_OR_FOLLOWER.code();
            });
  }

  @Test
  void closesAConnectionThatAsksOnlyForPartitionsOfAnotherLeader() throws Exception {
    connectToBroker(startChainsOfOne().getLast());
    socket.callApi(new ApiVersionsRequestData(), 0, new ApiVersionsResponseData());

    Clusters.createWait("the end of the connection")
        .until(
            () -> {
              try {
                assertThat(produceValue(0, 0, "scan")).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
                return false;
              } catch (EOFException _) {
                return true;
              }
            });
  }

  @Test
  void keepsTheLeaderOfKafkaJsWhenItUsesANewTopic() throws Exception {
    startCluster(3, 1);
    // Single replicas on all nodes, each of which could be the leader of its own request.
    for (String name : List.of("parcels", "invoices", "scans")) {
      runCommand("topic create " + name + " --logs 1 --chain-length 1 --min-chain-length 1");
      Clusters.createWait("the topic").until(() -> !listLeaderIds(name).isEmpty());

      assertThat(listLeaderIds(name)).isEqualTo(listLeaderIds(topic));
    }
  }

  @Test
  void reportsAnUnknownOutcomeForAnInvalidBatchThatMayRepeatRecords() throws Exception {
    startCluster(1, 1);
    produceUntilStored(0, 0, "first");
    var request =
        createRequest(
            MemoryRecords.withIdempotentRecords(
                Compression.NONE,
                PRODUCER_ID,
                (short) 1,
                0,
                new SimpleRecord("first".getBytes(UTF_8)),
                new SimpleRecord(/* key= */ new byte[65_000], new byte[1])));
    assertThat(sendBatch(request).errorCode()).isEqualTo(Errors.MESSAGE_TOO_LARGE.code());

    socket = openSocket(0);
    assertThat(sendBatch(request).errorCode()).isEqualTo(Errors.UNKNOWN_SERVER_ERROR.code());
  }

  @Test
  void storesAllBatchesOfAKafkaJsRequestThatExpandsPastTheLimit() throws Exception {
    startCluster(1, 5);
    var records = new SimpleRecord[6];
    Arrays.fill(records, new SimpleRecord(new byte[1_000_000]));
    MemoryRecords batch =
        MemoryRecords.withIdempotentRecords(
            Compression.gzip().build(), PRODUCER_ID, (short) 0, 0, records);
    ProduceRequestData request = createRequest(batch);
    request
        .topicData()
        .iterator()
        .next()
        .setPartitionData(
            IntStream.range(0, 5)
                .mapToObj(
                    index ->
                        new ProduceRequestData.PartitionProduceData()
                            .setIndex(index)
                            .setRecords(batch))
                .toList());

    // Like kafkajs, it repeats the whole request after any error.
    Clusters.createWait("a response without an error")
        .until(
            () ->
                socket
                    .callApi(request, 7, new ProduceResponseData())
                    .responses()
                    .iterator()
                    .next()
                    .partitionResponses()
                    .stream()
                    .allMatch(partition -> partition.errorCode() == 0));
  }

  @Test
  void refusesTheHandshakeOfJavasClientOnlyWhileNoLogAnswers() throws Exception {
    startCluster(2, 1);
    cluster.getControllers().getFirst().killProcess();
    socket.waitForControllerLoss();
    Clusters.createWait("a handshake without the controllers")
        .ignoreExceptionsInstanceOf(EOFException.class)
        .untilAsserted(() -> openNamedSocket(0, "apache-kafka-java"));

    // To the first node, this equals a partition from all servers.
    cluster.getNodes().getLast().killProcess();

    Clusters.createWait("a refused handshake")
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> openNamedSocket(0, "apache-kafka-java"))
                    .isInstanceOf(EOFException.class));
  }

  @Test
  void keepsAFailedBrokerInTheMetadataOfLibrdkafkasConsumers() throws Exception {
    startCluster(3, 1);
    socket = openNamedSocket(0, "librdkafka");
    var producerRequest =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic)));
    MetadataRequestData consumerRequest =
        producerRequest.duplicate().setAllowAutoTopicCreation(false);
    Clusters.createWait("all brokers").until(() -> countBrokers(consumerRequest) == 3);

    cluster.getNodes().getLast().killProcess();

    Clusters.createWait("the removal").until(() -> countBrokers(producerRequest) == 2);
    assertThat(countBrokers(consumerRequest)).isEqualTo(3);
    assertThat(countBrokers(consumerRequest.setTopics(List.of()))).isEqualTo(2);
  }

  private int countBrokers(MetadataRequestData request) throws IOException {
    return socket.callApi(request, 8, new MetadataResponseData()).brokers().size();
  }

  private KafkaSocket openNamedSocket(int nodeIndex, String softwareName) throws IOException {
    KafkaSocket named = openSocket(nodeIndex);
    named.callApi(
        new ApiVersionsRequestData().setClientSoftwareName(softwareName),
        3,
        new ApiVersionsResponseData());
    return named;
  }

  @Test
  void redirectsKafkaJsFromANodeThatIsCutOff() throws Exception {
    var request =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic)));

    assertRedirection(request);

    MetadataRequestData listing = request.duplicate().setTopics(null);
    KafkaSocket firstSocket = openSocket(0);
    firstSocket.callApi(new ApiVersionsRequestData(), 2, new ApiVersionsResponseData());
    assertThat(firstSocket.callApi(listing, 6, new MetadataResponseData()).brokers())
        .as("brokers for a producer that connects")
        .hasSize(1);
    for (KafkaSocket subscriber : List.of(firstSocket, openSocket(0))) {
      assertThatThrownBy(() -> subscriber.callApi(listing, 6, new MetadataResponseData()))
          .as("request that resolves a pattern")
          .isInstanceOf(EOFException.class);
    }
    request.setAllowAutoTopicCreation(false);
    assertThatThrownBy(() -> socket.callApi(request, 6, new MetadataResponseData()))
        .as("request of an admin client")
        .isInstanceOf(EOFException.class);
  }

  /** The pause lets the node check its connections while the requests are overdue. */
  @Test
  void redirectsKafkaJsAfterALateConfirmation() throws Exception {
    var request =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(topic)));
    assertRedirection(request);
    LocalProcess node = cluster.getNodes().getFirst();
    var clients = new ArrayList<KafkaSocket>();
    for (int index = 0; index < 200; index++) {
      clients.add(openSocket(0));
    }

    for (int round = 0; round < 5; round++) {
      for (KafkaSocket client : clients) {
        client.sendRequest(request, 6);
      }
      Thread.sleep(300);
      node.pauseProcess();
      Thread.sleep(1200);
      node.resumeProcess();

      for (KafkaSocket client : clients) {
        assertThat(client.readResponse(6, new MetadataResponseData()).brokers()).hasSize(1);
      }
    }
  }

  @Test
  @ExpectedFailure(bug = "kafkajs-isolated-node", message = "Metadata request")
  void redirectsKafkaJsWithoutAutomaticTopicCreation() throws Exception {
    assertRedirection(new MetadataRequestData().setTopics(null).setAllowAutoTopicCreation(false));
  }

  @Test
  void resolvesNoPatternOfKafkaJsWithoutTheControllers() throws Exception {
    assertThat(resolvesPatternWithoutTheControllers(true)).isFalse();
  }

  @Test
  void resolvesNoPatternWithoutTheControllersOrAutomaticTopicCreation() throws Exception {
    assertThat(resolvesPatternWithoutTheControllers(false))
        .as("answer from an unconfirmed table")
        .isFalse();
  }

  /** A node cannot tell this outage from the loss of its own link, which the tests above model. */
  @Test
  @ExpectedFailure(
      bug = "kafkajs-pattern-without-controllers",
      message = "answer while no controller runs")
  void resolvesAPatternOfKafkaJsWhileAllControllersAreDown() throws Exception {
    assertThat(resolvesPatternWithoutTheControllers(true))
        .as("answer while no controller runs")
        .isTrue();
  }

  private boolean resolvesPatternWithoutTheControllers(boolean allowsTopicCreation)
      throws IOException {
    startCluster(2, 1);
    cluster.getControllers().getFirst().killProcess();
    socket = openSocket(0);
    socket.waitForControllerLoss();
    MetadataRequestData listing =
        new MetadataRequestData().setTopics(null).setAllowAutoTopicCreation(allowsTopicCreation);
    KafkaSocket subscriber = openSocket(0);
    subscriber.callApi(new ApiVersionsRequestData(), 2, new ApiVersionsResponseData());
    assertThat(subscriber.callApi(listing, 6, new MetadataResponseData()).brokers()).isNotEmpty();
    try {
      subscriber.callApi(listing, 6, new MetadataResponseData());
      return true;
    } catch (EOFException _) {
      return false;
    }
  }

  private MetadataResponseData requireMetadata(MetadataRequestData request) throws IOException {
    MetadataResponseData response;
    try {
      response = socket.callApi(request, 6, new MetadataResponseData());
    } catch (EOFException _) {
      response = null;
    }
    assertThat(response).as("Metadata request").isNotNull();
    return response;
  }

  private void assertRedirection(MetadataRequestData request) throws IOException {
    startCluster(2, 1);
    // To the first node, this equals a partition from all servers.
    cluster.getControllers().getFirst().killProcess();
    cluster.getNodes().getLast().killProcess();
    socket = openSocket(0);
    socket.waitForControllerLoss();

    // Read leases may outlast the contact.
    MetadataResponseData response =
        Clusters.createWait("a response without the local broker")
            .until(() -> requireMetadata(request), metadata -> metadata.brokers().size() == 1);

    var broker = response.brokers().iterator().next();
    assertThat(broker.host() + ":" + broker.port())
        .isEqualTo(cluster.getKafkaBootstrap().getLast());
    assertThat(response.topics().find(topic).partitions().getFirst().leaderId())
        .isEqualTo(broker.nodeId());
  }

  @Test
  void skipsALeaderOfKafkaJsThatHasLostTheControllers() throws Exception {
    List<LocalProcess> heads = startChainsOfOne();
    try (var silentController = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      heads.getFirst().killProcess();
      Path file = heads.getFirst().getConfigurationFile();
      Files.writeString(
          file,
          Files.readString(file)
              .replaceAll(
                  "(?m)^controllers.*",
                  "controllers = 127.0.0.1:" + silentController.getLocalPort()));
      heads.getFirst().startProcess();
      try (var client =
          ChainlogClient.connect(
              cluster.createClientOptions().setRequestTimeout(Clusters.TIMEOUT).build(), "probe")) {
        client.pingNode(heads.getFirst().getAddress()).join();
      }
      int localId = connectToBroker(heads.getLast());

      assertThat(listLeaderIds("parcels")).containsExactly(localId);
    }
  }

  @Test
  void prefersAnotherLeaderForKafkaJsWithoutTheControllers() throws Exception {
    int localId = connectToBroker(startChainsOfOne().getFirst());
    assertThat(listLeaderIds("parcels")).containsExactly(localId);

    cluster.getControllers().getFirst().killProcess();
    socket.waitForControllerLoss();

    assertThat(listLeaderIds("parcels")).hasSize(1).doesNotContain(localId);
  }

  /** Returns the heads of {@code default} and {@code parcels}. */
  private List<LocalProcess> startChainsOfOne() {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 2, 1)
                .setChainLength(1)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    runCommand("topic create parcels --logs 1 --chain-length 1 --min-chain-length 1");
    var heads =
        cluster.waitUntilWhole(Clusters.TIMEOUT).logs().stream()
            .sorted(Comparator.comparingInt(log -> log.logId()))
            .map(log -> cluster.getProcess(log.members().getFirst().node()))
            .toList();
    assertThat(heads).hasSize(2).doesNotHaveDuplicates();
    return heads;
  }

  /** Returns the broker id of {@code node}. */
  private int connectToBroker(LocalProcess node) throws IOException {
    socket = openSocket(cluster.getNodes().indexOf(node));
    Clusters.createWait("the topic").until(() -> !listLeaderIds("parcels").isEmpty());
    return socket.callApi(new MetadataRequestData(), 1, new MetadataResponseData()).controllerId();
  }

  @Test
  void givesKafkaJsARunningLeaderWhileTheOldestTopicIsDown() throws Exception {
    List<LocalProcess> heads = startChainsOfOne();
    heads.getFirst().killProcess();
    int localId = connectToBroker(heads.getLast());

    assertThat(listLeaderIds("parcels"))
        .as("leader of the available topic")
        .containsExactly(localId);
  }

  @Test
  void reportsTheAppendTime() throws Exception {
    recordTimestampMs = EntryExtension.NO_TIMESTAMP;
    startCluster(1, 1);
    produceUntilStored(0, 0, "first");

    long timestampMs = produceBatch(0, 1, "second").logAppendTimeMs();

    assertThat(Cli.createCli(cluster).runCommand("read --log 0 --from 1 --json").output())
        .contains("\"timestamp\":" + timestampMs + ",");
    LocalProcess node = cluster.getNodes().getFirst();
    node.stopProcess();
    node.startProcess();
    cluster.waitUntilWhole(Clusters.TIMEOUT);
    socket = openSocket(0);
    produceUntilStored(0, 1, "second");
    assertThat(produceBatch(0, 1, "second").logAppendTimeMs()).as("a retry").isEqualTo(timestampMs);
  }

  private void startCluster(int nodeCount, int logCount) throws IOException {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, nodeCount, logCount)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    socket = openSocket(0);
  }

  private KafkaSocket openSocket(int nodeIndex) throws IOException {
    sockets.add(new KafkaSocket(cluster.getKafkaBootstrap().get(nodeIndex)));
    return sockets.getLast();
  }

  private List<Integer> listLeaderIds(String name) throws IOException {
    var request =
        new MetadataRequestData()
            .setTopics(List.of(new MetadataRequestData.MetadataRequestTopic().setName(name)));
    return socket
        .callApi(request, 6, new MetadataResponseData())
        .topics()
        .find(name)
        .partitions()
        .stream()
        .map(MetadataResponseData.MetadataResponsePartition::leaderId)
        .filter(leaderId -> leaderId >= 0)
        .toList();
  }

  private void runCommand(String command) {
    Cli.createCli(cluster).runCommand(command).assertSuccess();
  }

  private List<String> readValues() {
    return Cli.createCli(cluster).runCommand("read --log 0 --topic " + topic).getLines();
  }

  private void waitForCoordinator() {
    Clusters.createWait("the coordinator")
        .until(
            () ->
                socket
                        .callApi(
                            new FindCoordinatorRequestData().setKey("billing"),
                            0,
                            new FindCoordinatorResponseData())
                        .errorCode()
                    == 0);
  }

  private void createStableGroup(String group, byte[] metadata) throws IOException {
    var join =
        new JoinGroupRequestData()
            .setGroupId(group)
            .setSessionTimeoutMs(300_000)
            .setProtocolType("test");
    join.protocols()
        .add(
            new JoinGroupRequestData.JoinGroupRequestProtocol()
                .setName("test")
                .setMetadata(metadata));
    JoinGroupResponseData member = socket.callApi(join, 0, new JoinGroupResponseData());
    var sync =
        new SyncGroupRequestData()
            .setGroupId(group)
            .setMemberId(member.memberId())
            .setGenerationId(member.generationId());
    assertThat(socket.callApi(sync, 0, new SyncGroupResponseData()).errorCode()).isZero();
  }

  /** Receives 8 MiB at 5 Mbit/s, and returns false if the node closes the connection first. */
  private static boolean fetchSlowly(KafkaSocket reader, FetchRequestData fetch)
      throws InterruptedException {
    try {
      // The first response fills the kernel's send buffer, so that later ones wait at the node.
      reader.sendRequest(fetch, 4);
      for (int totalBytes = 0; totalBytes < 8 << 20; ) {
        reader.sendRequest(fetch, 4);
        int endBytes = totalBytes + reader.getInput().readInt();
        while (totalBytes < endBytes) {
          int byteCount = Math.min(endBytes - totalBytes, 64 << 10);
          reader.getInput().skipNBytes(byteCount);
          totalBytes += byteCount;
          Thread.sleep(100);
        }
      }
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private FetchRequestData prepareLargeFetch() throws IOException {
    startCluster(1, 6);
    var fetchTopic = new FetchRequestData.FetchTopic().setTopic(topic);
    for (int log = 0; log < 6; log++) {
      Cli.createCli(cluster)
          .runCommand("append --log " + log, ("x".repeat(1000) + "\n").repeat(1000))
          .assertSuccess();
      fetchTopic
          .partitions()
          .add(
              new FetchRequestData.FetchPartition()
                  .setPartition(log)
                  .setPartitionMaxBytes(1 << 20));
    }
    return new FetchRequestData().setTopics(List.of(fetchTopic));
  }

  private void produceUntilStored(int epoch, int sequence, String value) {
    Clusters.createWait("the acknowledgement of value=" + value)
        .until(() -> produceValue(epoch, sequence, value) == Errors.NONE);
  }

  private Errors produceAfterBackoff(int epoch, String value) {
    return Clusters.createWait("the end of the backoff")
        .until(
            () -> produceValue(epoch, 0, value), error -> error != Errors.NOT_LEADER_OR_FOLLOWER);
  }

  private Errors produceValue(int epoch, int sequence, String value) throws IOException {
    return Errors.forCode(produceBatch(epoch, sequence, value).errorCode());
  }

  private PartitionProduceResponse produceBatch(int epoch, int sequence, String value)
      throws IOException {
    return sendBatch(createRequest(epoch, sequence, value));
  }

  private PartitionProduceResponse sendBatch(ProduceRequestData request) throws IOException {
    return socket
        .callApi(request, PRODUCE_VERSION, new ProduceResponseData())
        .responses()
        .iterator()
        .next()
        .partitionResponses()
        .getFirst();
  }

  private ProduceRequestData createRequest(int epoch, int sequence, String... values) {
    return createRequest(
        MemoryRecords.withIdempotentRecords(
            Compression.NONE,
            PRODUCER_ID,
            (short) epoch,
            sequence,
            Stream.of(values)
                .map(value -> new SimpleRecord(recordTimestampMs, value.getBytes(UTF_8)))
                .toArray(SimpleRecord[]::new)));
  }

  private ProduceRequestData createRequest(MemoryRecords records) {
    var request = new ProduceRequestData().setAcks((short) -1);
    request
        .topicData()
        .add(
            new ProduceRequestData.TopicProduceData()
                .setName(topic)
                .setPartitionData(
                    List.of(new ProduceRequestData.PartitionProduceData().setRecords(records))));
    return request;
  }
}
