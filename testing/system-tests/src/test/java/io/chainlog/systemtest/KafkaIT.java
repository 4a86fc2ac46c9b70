package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.TIMEOUT;
import static io.chainlog.systemtest.support.Clusters.createInput;
import static io.chainlog.systemtest.support.Clusters.createOptions;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.Destination;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.checkpoint.CheckpointId;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.admin.LogStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaLoad;
import io.chainlog.systemtest.support.KafkaSocket;
import io.chainlog.testkit.ExpectedFailure;
import io.chainlog.transport.HostPort;
import java.io.File;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RangeAssignor;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's Java client and kcat against a running cluster. */
final class KafkaIT {
  private static final TopicPartition PARTITION = new TopicPartition("default", 0);

  /** The first offset after a lost end, and of a re-created topic. */
  private static final long RESUME_OFFSET = OffsetReservation.DEFAULT_STEP;

  @TempDir Path directory;
  private final Map<String, Object> settings = new HashMap<>();
  private LocalCluster cluster;

  @AfterEach
  void killCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void keepsTheHistoryWhileHeadsAndCoordinatorsAreKilledAndPaused() throws Exception {
    startCluster(createOptions(directory, 4, 1));
    try (Admin admin = Admin.create(settings)) {
      admin.createTopics(List.of(new NewTopic("parcels", 4, (short) 3))).all().get();
    }
    try (var load = new KafkaLoad(cluster, "parcels")) {
      load.waitForProgress();
      for (String topic : List.of("parcels", "checkpoints")) {
        LocalProcess killed = findHead(topic, 1);
        killed.killProcess();
        load.waitForProgress();
        killed.startProcess();

        LocalProcess paused = findHead(topic, 1);
        paused.pauseProcess();
        Clusters.createWait("another head")
            .ignoreExceptions()
            .until(() -> !findHead(topic, 1).equals(paused));
        paused.resumeProcess();
        load.waitForProgress();
      }
      load.verifyHistory();
    }
  }

  @Test
  void servesKcatAsProducerAndGroupMember() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    Cli cli = Cli.createCli(cluster);

    for (String codec : List.of("gzip", "snappy", "lz4", "zstd")) {
      runKcat(
          "-P -t default -k parcel-1 -H site=oslo -X enable.idempotence=true -z " + codec,
          createInput(100));
    }

    assertThat(runKcat("-G alerts -e -X auto.offset.reset=earliest default", ""))
        .isEqualTo(createInput(100).repeat(4));
    assertThat(cli.runCommand("read --key parcel-1 --count 1 --json").output())
        .contains("\"value\":\"oslo\"");
    cli.runCommand("append --key parcel-2 --header site=rome", "native\n").assertSuccess();
    assertThat(runKcat("-G alerts -e -f %o,%k,%h,%s default", ""))
        .isEqualTo("400,parcel-2,site=rome,native");
  }

  /** A join in Kafka Streams pairs equal partition numbers. */
  @Test
  void selectsOnePartitionForAKeyHoweverTheTopicWasCreated() throws Exception {
    startCluster(createOptions(directory, 1, 4));
    Cli cli = Cli.createCli(cluster);
    cli.runCommand("topic create tariffs --logs 4 --chain-length 1 --min-chain-length 1")
        .assertSuccess();
    try (Admin admin = Admin.create(settings)) {
      admin.createTopics(List.of(new NewTopic("scans", 4, (short) 1))).all().get();
    }

    try (var producer = createProducer(Map.of());
        var client = ChainlogClient.connect(cluster.createClientOptions().build(), "scanner")) {
      for (String topic : List.of("default", "tariffs", "scans")) {
        for (int index = 0; index < 20; index++) {
          String key = "parcel-" + index;
          assertThat(client.append(Destination.ofKey(topic, key), new byte[1]).join().logIndex())
              .isEqualTo(producer.send(new ProducerRecord<>(topic, key, "scan")).get().partition());
        }
      }
    }
  }

  @Test
  void refusesUnsafeAndUnsupportedRequestsByName() throws Exception {
    startCluster(createOptions(directory, 1, 4));
    for (String frame :
        List.of(
            "7fffffff0000",
            "ffffffff0003",
            "0000000e00030001000000010000" + "7fffffff",
            "0000000803e7000000000001",
            // A Produce of 9 MB with 1.5 million topics, which would exhaust the heap.
            "%08x00000003000000010000ffffffff00000000%08x".formatted(22 + 9_000_000, 1_500_000)
                + "000000000000".repeat(1_500_000),
            // A Fetch that names one partition twice.
            "00000046000100040000000100"
                + "00ffffffff000000000000000100100000"
                + "000000000100017400000002"
                + "00000000000000000000000000100000".repeat(2))) {
      assertThat(isAnsweredByClose(frame)).isTrue();
    }

    assertThatThrownBy(() -> produceRecord(Map.of("enable.idempotence", false), null))
        .hasMessageContaining("set enable.idempotence=true");
    assertThatThrownBy(() -> produceRecord(Map.of(), "parcel-1"))
        .hasMessageContainingAll("partition 1, not 0", "partitioner.class");
    try (var producer = createProducer(Map.of("transactional.id", "t"))) {
      assertThatThrownBy(producer::initTransactions)
          .hasStackTraceContaining("chainlog does not support transactions");
    }
    try (var consumer = createConsumer(Map.of("group.protocol", "consumer"))) {
      consumer.subscribe(List.of(PARTITION.topic()));
      assertThatThrownBy(() -> consumer.poll(TIMEOUT))
          .hasMessageContaining("group.protocol=classic");
    }
    try (Admin admin = Admin.create(settings)) {
      NewTopic compressed =
          new NewTopic("compressed", 1, (short) 1).configs(Map.of("compression.type", "zstd"));
      assertThatThrownBy(() -> admin.createTopics(List.of(compressed)).all().get())
          .hasMessageContaining("does not support {compression.type=zstd}");
      assertThatThrownBy(() -> commitOffset(admin, "alerts", 1))
          .hasMessageContaining("OffsetOutOfRange");
    }
  }

  @Test
  void administersTopicsAndOffsets() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    produceRecord(Map.of(), "a");
    produceRecord(Map.of(), "b");
    try (Admin admin = Admin.create(settings)) {
      commitOffset(admin, "night shift", 2);
      commitOffset(admin, "night shift", 1);

      assertThat(
              admin.listConsumerGroupOffsets("night shift").partitionsToOffsetAndMetadata().get())
          .isEqualTo(Map.of(PARTITION, new OffsetAndMetadata(1, fetchLeaderEpoch(), "note")));
      assertThat(admin.listGroups().all().get())
          .extracting(group -> group.groupId())
          .containsExactly("night shift");
      assertThat(
              Stream.of(
                  OffsetSpec.latest(),
                  OffsetSpec.forTimestamp(1),
                  OffsetSpec.forTimestamp(Long.MAX_VALUE)))
          .extracting(
              spec ->
                  admin
                      .listOffsets(Map.of(PARTITION, spec))
                      .partitionResult(PARTITION)
                      .get()
                      .offset())
          .containsExactly(2L, 0L, -1L);

      var groups = admin.describeConsumerGroups(List.of("night shift", "unknown")).all().get();
      assertThat(groups.get("night shift").groupState()).isEqualTo(GroupState.EMPTY);
      assertThat(groups.get("unknown").groupState()).isEqualTo(GroupState.DEAD);
      Uuid topicId =
          admin.describeTopics(List.of("default")).allTopicNames().get().get("default").topicId();
      assertThat(
              admin
                  .describeTopics(TopicCollection.ofTopicIds(List.of(topicId)))
                  .allTopicIds()
                  .get()
                  .get(topicId)
                  .name())
          .isEqualTo("default");

      admin.deleteTopics(List.of("default")).all().get();
      assertThat(admin.listTopics().names().get()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {RangeAssignor.class, CooperativeStickyAssignor.class})
  void startsAGroupAtTheBeginningOfARecreatedTopic(Class<?> assignor) throws Exception {
    startCluster(createOptions(directory, 1, 1));
    try (Admin admin = Admin.create(settings);
        var consumer =
            createConsumer(Map.of("partition.assignment.strategy", assignor.getName()))) {
      produceRecord(Map.of(), "old");
      consumer.subscribe(List.of(PARTITION.topic()));
      waitForKey(consumer, "old");
      consumer.commitSync();

      admin.deleteTopics(List.of(PARTITION.topic())).all().get();
      admin.createTopics(List.of(new NewTopic(PARTITION.topic(), 1, (short) 1))).all().get();
      produceRecord(Map.of(), "first");
      produceRecord(Map.of(), "second");

      assertThatThrownBy(() -> consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(1))))
          .isInstanceOf(CommitFailedException.class);
      assertThat(admin.listConsumerGroupOffsets("billing").partitionsToOffsetAndMetadata().get())
          .isEmpty();
      waitForKey(consumer, "first");
      consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(RESUME_OFFSET + 1)));
      assertThat(admin.listConsumerGroupOffsets("billing").partitionsToOffsetAndMetadata().get())
          .isEqualTo(
              Map.of(PARTITION, new OffsetAndMetadata(RESUME_OFFSET + 1, fetchLeaderEpoch(), "")));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"earliest", "latest"})
  void startsAnAssignedConsumerAtTheBeginningOfARecreatedTopic(String offsetReset)
      throws Exception {
    startCluster(createOptions(directory, 1, 1));
    try (Admin admin = Admin.create(settings);
        var consumer = createConsumer(Map.of("auto.offset.reset", offsetReset))) {
      produceRecord(Map.of(), "old");
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 0);
      waitForKey(consumer, "old");

      admin.deleteTopics(List.of(PARTITION.topic())).all().get();
      admin.createTopics(List.of(new NewTopic(PARTITION.topic(), 1, (short) 1))).all().get();
      produceRecord(Map.of(), "first");
      produceRecord(Map.of(), "second");

      assertThatThrownBy(consumer::commitSync).hasMessageContaining("not within the range");
      assertThat(pollKeysUntil(consumer, "second")).containsExactly("first", "second");
      consumer.commitSync();
    }
  }

  @Test
  void movesAConsumerBackToTheOffsetAtWhichALogResumesAfterADataLoss() throws Exception {
    produceAroundBackup();
    try (var consumer = createConsumer(Map.of());
        var strictConsumer = createConsumer(Map.of("auto.offset.reset", "none"))) {
      for (var each : List.of(consumer, strictConsumer)) {
        each.assign(List.of(PARTITION));
        each.seek(PARTITION, 0);
        waitForKey(each, "lost");
      }
      loseLastRecord();
      assertThat(produceRecord(Map.of(), "first")).isEqualTo(RESUME_OFFSET);
      produceRecord(Map.of(), "second");

      assertThat(pollKeysUntil(consumer, "second")).containsExactly("first", "second");
      assertThatThrownBy(() -> strictConsumer.poll(TIMEOUT))
          .isInstanceOf(LogTruncationException.class);
    }
  }

  @Test
  void searchesByTimePastTheGapOfADataLoss() throws Exception {
    produceAroundBackup();
    OffsetSpec time = OffsetSpec.forTimestamp(System.currentTimeMillis());
    loseLastRecord();
    long offset = produceRecord(Map.of(), "first");

    try (Admin admin = Admin.create(settings)) {
      assertThat(
              admin.listOffsets(Map.of(PARTITION, time)).partitionResult(PARTITION).get().offset())
          .isEqualTo(offset);
    }
  }

  @Test
  void servesTheAddedPartitionsOfARecreatedTopic() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    produceRecord(Map.of(), "old");
    try (Admin admin = Admin.create(settings)) {
      admin.deleteTopics(List.of(PARTITION.topic())).all().get();
      admin.createTopics(List.of(new NewTopic(PARTITION.topic(), 2, (short) 1))).all().get();
    }

    try (var producer = createProducer(Map.of())) {
      assertThat(
              producer.send(new ProducerRecord<>(PARTITION.topic(), 1, null, "new")).get().offset())
          .isEqualTo(RESUME_OFFSET);
    }
  }

  @Test
  void refusesProducersAsNotLeaderWithoutTheControllers() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    try (var producer = createProducer(Map.of())) {
      var record = new ProducerRecord<>(PARTITION.topic(), "parcel-1", "scan");
      producer.send(record).get();
      LocalProcess controller = cluster.getControllers().getFirst();
      controller.pauseProcess();
      Clusters.createWait("the loss of contact")
          .until(() -> Clusters.readMetrics(cluster).contains("chainlog_node_ready 0"));

      var result = producer.send(record);

      // A request that starts before the gateway's view expires has its connection closed instead.
      Clusters.createWait("the refusal or the disconnection")
          .until(() -> Clusters.readMetrics(cluster).contains("=\"not_leader"));
      // An error code for this OffsetFetch would stop librdkafka's consumer permanently.
      assertThat(isAnsweredByClose("0000001100090002000000010000000167ffffffff")).isTrue();
      controller.resumeProcess();
      assertThat(result.get().offset()).isEqualTo(1);
    }
  }

  @Test
  void enforcesCredentialsOverSasl() throws Exception {
    startCluster(createOptions(directory, 1, 1).setSecure(true));
    String credential =
        Cli.createCli(cluster)
            .runCommand(
                "credential issue --allow append,read --topics default --client-id truck-* --groups alerts --authority "
                    + cluster.getAuthorityDirectory())
            .getLines()
            .getFirst();
    settings.putAll(
        Map.of(
            "security.protocol", "SASL_SSL",
            "sasl.mechanism", "PLAIN",
            "ssl.truststore.type", "PEM",
            "ssl.truststore.location",
                cluster.getAuthorityDirectory().resolve("ca.crt").toString()));
    settings.putAll(createLogin("truck-7", credential));

    assertThat(produceRecord(Map.of(), null)).isZero();
    assertThatThrownBy(() -> produceRecord(createLogin("scanner-1", credential), null))
        .hasStackTraceContaining("TopicAuthorization");
    assertThatThrownBy(() -> produceRecord(createLogin("truck-7", "wrong"), null))
        .hasStackTraceContaining("credential is malformed");
    assertThatThrownBy(
            () -> produceRecord(Map.of("security.protocol", "SSL", "max.block.ms", 1000), null))
        .hasStackTraceContaining("TimeoutException");
    try (Admin admin = Admin.create(settings)) {
      commitOffset(admin, "alerts", 1);
      assertThatThrownBy(() -> commitOffset(admin, "billing", 1))
          .hasMessageContaining("GroupAuthorization");
      assertThatThrownBy(() -> admin.deleteTopics(List.of("default")).all().get())
          .hasMessageContaining("TopicAuthorization");
    }
  }

  @Test
  void startsAGroupWithTheDefaultResetAtTheBeginningOfARecreatedTopic() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    try (Admin admin = Admin.create(settings);
        var consumer = createConsumer(Map.of("auto.offset.reset", "latest"))) {
      produceRecord(Map.of(), "old");
      commitOffset(admin, "billing", 0);
      consumer.subscribe(List.of(PARTITION.topic()));
      waitForKey(consumer, "old");
      admin.deleteTopics(List.of(PARTITION.topic())).all().get();
      admin.createTopics(List.of(new NewTopic(PARTITION.topic(), 1, (short) 1))).all().get();
      produceRecord(Map.of(), "first");
      assertThatThrownBy(() -> consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(1))))
          .isInstanceOf(CommitFailedException.class);

      assertThat(consumer.committed(Set.of(PARTITION)))
          .containsEntry(PARTITION, new OffsetAndMetadata(RESUME_OFFSET));
      waitForKey(consumer, "first");
    }
  }

  @Test
  void hasNoDefaultReplicationFactorWhileTheClusterMayBeStarting() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    try (Admin admin = Admin.create(settings)) {
      admin.deleteTopics(List.of(PARTITION.topic())).all().get();

      var topic = new NewTopic("parcels", Optional.empty(), Optional.empty());
      assertThatThrownBy(() -> admin.createTopics(List.of(topic)).all().get())
          .hasMessageContaining("start more nodes");
    }
  }

  @Test
  void validatesATopicAsItsCreationDoes() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    var options = new CreateTopicsOptions().validateOnly(true);
    try (Admin admin = Admin.create(settings)) {
      for (NewTopic topic :
          List.of(
              new NewTopic("parcels", 1, (short) 2),
              new NewTopic("parcels", 5000, (short) 1),
              new NewTopic("parcels", 1, (short) 1).configs(Map.of("min.insync.replicas", "5")))) {
        assertThatThrownBy(() -> admin.createTopics(List.of(topic), options).all().get())
            .hasMessageContaining("InvalidRequest");
      }
      admin.createTopics(List.of(new NewTopic("parcels", 1, (short) 1)), options).all().get();
      admin.createTopics(List.of(new NewTopic("parcels", 2, (short) 1))).all().get();
    }
  }

  @Test
  void refusesACommitWithAnEpochThatTheLogNeverHad() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    try (var consumer = createConsumer(Map.of())) {
      var offset = new OffsetAndMetadata(0, Optional.of(1 << 29), "");
      assertThatThrownBy(() -> consumer.commitSync(Map.of(PARTITION, offset)))
          .hasMessageContaining("not within the range");
    }
  }

  @Test
  void refusesAGroupWhoseCheckpointsBelongToAnotherGroup() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    try (Admin admin = Admin.create(settings)) {
      commitOffset(admin, "night shift", 0);

      String checkpointName =
          "night_shift-" + UUID.nameUUIDFromBytes("night shift".getBytes(StandardCharsets.UTF_8));
      assertThatThrownBy(() -> commitOffset(admin, checkpointName, 0))
          .hasMessageContaining("InvalidGroupId");
    }
  }

  @Test
  void expiresADeadMemberAfterTheCoordinatorsRestart() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    produceRecord(Map.of(), "first");
    // A static member does not leave its group when it closes.
    try (var consumer =
        createConsumer(Map.of("group.instance.id", "instance-1", "session.timeout.ms", 4000))) {
      consumer.subscribe(List.of(PARTITION.topic()));
      waitForKey(consumer, "first");
    }
    LocalProcess node = cluster.getNodes().getFirst();
    node.killProcess();
    node.startProcess();
    Clusters.resumeSoleMembers(cluster);

    try (Admin admin = Admin.create(settings)) {
      Clusters.createWait("the empty group")
          .ignoreExceptions()
          .until(
              () ->
                  admin.listGroups().all().get().stream()
                      .anyMatch(group -> group.groupState().equals(Optional.of(GroupState.EMPTY))));
    }
  }

  /** Returns a partition that has a committed offset and no running member. */
  private TopicPartition createUnavailablePartition() throws Exception {
    startCluster(createOptions(directory, 3, 1));
    var unavailable = new TopicPartition("single", 0);
    try (Admin admin = Admin.create(settings)) {
      createSingleCopyTopic(unavailable.topic(), 1);
      try (var producer = createProducer(Map.of())) {
        producer.send(new ProducerRecord<>(unavailable.topic(), "scan")).get();
      }
      admin
          .alterConsumerGroupOffsets("billing", Map.of(unavailable, new OffsetAndMetadata(1)))
          .all()
          .get();
    }
    produceRecord(Map.of(), "first");
    cluster.waitUntilWhole(TIMEOUT).logs().stream()
        .filter(log -> log.topic().equals(unavailable.topic()))
        .forEach(log -> cluster.getProcess(log.members().getFirst().node()).killProcess());
    return unavailable;
  }

  @Test
  void startsKcatWhileOneOfItsLogsIsUnavailable() throws Exception {
    String unavailableTopic = createUnavailablePartition().topic();

    assertKcatReadsARecord("-G billing default " + unavailableTopic);
  }

  @Test
  @ExpectedFailure(
      bug = "consumer-start-with-unreadable-log",
      message = "records of the available log")
  void startsKcatWithAManualAssignmentWhileOneOfItsLogsIsUnavailable() throws Exception {
    startCluster(createOptions(directory, 3, 1));
    try (Admin admin = Admin.create(settings);
        var producer = createProducer(Map.of())) {
      createSingleCopyTopic("single", 2);
      for (int index = 0; index < 2; index++) {
        producer.send(new ProducerRecord<>("single", index, null, "first")).get();
        producer.send(new ProducerRecord<>("single", index, null, "second")).get();
        var offsets = Map.of(new TopicPartition("single", index), new OffsetAndMetadata(1));
        admin.alterConsumerGroupOffsets("billing", offsets).all().get();
      }
    }
    List<LocalProcess> holders =
        cluster.waitUntilWhole(TIMEOUT).logs().stream()
            .filter(log -> log.topic().equals("single"))
            .map(log -> cluster.getProcess(log.members().getFirst().node()))
            .toList();
    assertThat(holders).hasSize(2).doesNotHaveDuplicates();
    holders.getFirst().killProcess();

    assertKcatReadsARecord("-C -t single -o stored -X group.id=billing");
  }

  private void assertKcatReadsARecord(String arguments) throws Exception {
    Process kcat = startKcat("-u -c 1 -X auto.offset.reset=earliest " + arguments, "");
    try {
      var _ = kcat.waitFor(Duration.ofSeconds(15));
      assertThat(directory.resolve("kcat.out"))
          .content()
          .as("records of the available log")
          .isNotEmpty();
    } finally {
      kcat.destroyForcibly().waitFor();
    }
  }

  @Test
  @ExpectedFailure(
      bug = "consumer-start-with-unreadable-log",
      message = "records of the available log")
  void startsAConsumerWhoseNativeOffsetIsInAnUnavailableLog() throws Exception {
    TopicPartition unavailable = createUnavailablePartition();
    try (var client = ChainlogClient.connect(cluster.createClientOptions().build(), "reader")) {
      var id = new CheckpointId("native", new LogName(unavailable.topic(), 0));
      // A value without headers has no epoch.
      new CheckpointTopic(client, "checkpoints")
          .writeRegister(
              id.formatClientId(client.getLogId(id.log()).join()), 0, new byte[] {'1'}, List.of())
          .join();
    }
    var consumer = createConsumer(Map.of("group.id", "native"));
    try {
      consumer.assign(List.of(PARTITION, unavailable));
      assertThat(consumer.poll(Duration.ofSeconds(8)))
          .as("records of the available log")
          .isNotEmpty();
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  @Test
  void assignsAWithheldLogWhenItReturnsAfterARestartOfTheCoordinator() throws Exception {
    String unavailableTopic = createUnavailablePartition().topic();
    Path output = directory.resolve("kcat.out");

    Process kcat =
        startKcat("-G billing -u -E -X auto.offset.reset=earliest default " + unavailableTopic, "");
    try {
      Clusters.createWait("a record of the available log").until(() -> Files.size(output) > 0);
      cluster.getNodes().forEach(LocalProcess::killProcess);
      cluster.getNodes().forEach(LocalProcess::startProcess);
      Clusters.resumeSoleMembers(cluster);
      try (var producer = createProducer(Map.of())) {
        producer.send(new ProducerRecord<>(unavailableTopic, "returned")).get();
      }

      Clusters.createWait("a record of the withheld log")
          .until(() -> Files.readString(output).contains("returned"));
    } finally {
      kcat.destroyForcibly().waitFor();
    }
  }

  @Test
  void startsAGroupMemberWhileOneOfItsLogsIsUnavailable() throws Exception {
    TopicPartition unavailable = createUnavailablePartition();
    var consumer = createConsumer(Map.of());
    try {
      consumer.assign(List.of(PARTITION, unavailable));
      waitForKey(consumer, "first");
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  @Test
  void listsALostOffsetAsTheEndOfItsGap() throws Exception {
    produceAroundBackupWithSeparateCoordinator();
    try (var consumer = createConsumer(Map.of());
        Admin admin = Admin.create(settings)) {
      consumer.assign(List.of(PARTITION));
      waitForKey(consumer, "lost");
      consumer.commitSync();
      Optional<Integer> oldEpoch = getCommittedOffset(consumer).leaderEpoch();
      loseLastRecord();
      produceRecord(Map.of(), "first");
      produceRecord(Map.of(), "second");

      var oldPosition = Map.of(PARTITION, new OffsetAndMetadata(2, oldEpoch, ""));
      admin.alterConsumerGroupOffsets("billing", oldPosition).all().get();
      Clusters.createWait("a lag of two records")
          .untilAsserted(
              () ->
                  assertThat(
                          admin
                              .listConsumerGroupOffsets("billing")
                              .partitionsToOffsetAndMetadata()
                              .get())
                      .extractingByKey(PARTITION)
                      .returns(RESUME_OFFSET, OffsetAndMetadata::offset));
      var skippingPosition =
          Map.of(PARTITION, new OffsetAndMetadata(RESUME_OFFSET + 1, oldEpoch, ""));
      assertThatThrownBy(
              () -> admin.alterConsumerGroupOffsets("billing", skippingPosition).all().get())
          .hasMessageContaining("OffsetOutOfRange");
      assertThat(pollKeysUntil(consumer, "second")).containsExactly("first", "second");
      consumer.commitSync();
      assertThat(getCommittedOffset(consumer).offset()).isEqualTo(RESUME_OFFSET + 2);
    }
  }

  @Test
  void deliversNewRecordsAtTheOffsetThatAMemberCommittedWithoutAnEpoch() throws Exception {
    produceAroundBackupWithSeparateCoordinator();
    LocalProcess coordinator = findHead("checkpoints", 0);
    String address = cluster.getKafkaBootstrap().get(cluster.getNodes().indexOf(coordinator));
    JoinGroupResponseData member = startSocketMember(address, "billing");
    assertThat(commitAsMember(address, "billing", member, 2)).isEqualTo(Errors.NONE);
    loseLastRecord();
    produceRecord(Map.of(), "first");
    produceRecord(Map.of(), "second");

    assertThat(commitAsMember(address, "billing", member, 3)).isEqualTo(Errors.NONE);

    try (var consumer = createConsumer(Map.of("auto.offset.reset", "latest"))) {
      consumer.assign(List.of(PARTITION));
      assertThat(pollKeysUntil(consumer, "second")).containsExactly("first", "second");
    }
  }

  private static JoinGroupResponseData startSocketMember(String address, String groupId)
      throws IOException {
    try (var socket = new KafkaSocket(address)) {
      JoinGroupResponseData member =
          Clusters.createWait("the join")
              .until(
                  () -> socket.joinGroup(groupId, "", /* sessionTimeoutMs= */ 600_000),
                  response -> response.errorCode() == 0);
      assertThat(socket.syncGroup(groupId, member, new Assignment(List.of(PARTITION))).errorCode())
          .isZero();
      return member;
    }
  }

  private static Errors commitAsMember(
      String address, String groupId, JoinGroupResponseData member, long offset) {
    var partition =
        new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(offset);
    var topic =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setName(PARTITION.topic())
            .setPartitions(List.of(partition));
    var request =
        new OffsetCommitRequestData()
            .setGroupId(groupId)
            .setMemberId(member.memberId())
            .setGenerationIdOrMemberEpoch(member.generationId())
            .setTopics(List.of(topic));
    return Clusters.createWait("the result of the commit")
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> {
              try (var socket = new KafkaSocket(address)) {
                var response = socket.callApi(request, 2, new OffsetCommitResponseData());
                return Errors.forCode(
                    response.topics().getFirst().partitions().getFirst().errorCode());
              }
            },
            error -> !(error.exception() instanceof RetriableException));
  }

  @Test
  void acceptsCommitsAfterADataLossThatTheCoordinatorOutlives() throws Exception {
    produceAroundBackupWithSeparateCoordinator();
    try (Admin admin = Admin.create(settings)) {
      commitOffset(admin, "billing", 2);
      loseLastRecord();
      produceRecord(Map.of(), "first");

      commitOffset(admin, "billing", RESUME_OFFSET);
      assertThat(admin.listConsumerGroupOffsets("billing").partitionsToOffsetAndMetadata().get())
          .extractingByKey(PARTITION)
          .returns(RESUME_OFFSET, OffsetAndMetadata::offset);
    }
  }

  @Test
  void continuesAProducerWhoseLastRecordWasLost() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    LocalProcess node = cluster.getNodes().getFirst();
    try (var producer = createProducer(Map.of())) {
      var record = new ProducerRecord<String, String>(PARTITION.topic(), "scan");
      producer.send(record).get();
      createBackup(node);
      producer.send(record).get();
      loseLastRecord();

      assertThat(producer.send(record).get().offset()).isEqualTo(RESUME_OFFSET);
    }
  }

  @Test
  void movesBackAConsumerThatHasOnlyLoadedItsOffset() throws Exception {
    produceAroundBackupWithSeparateCoordinator();
    try (var consumer = createConsumer(Map.of());
        Admin admin = Admin.create(settings)) {
      commitOffset(admin, "billing", 2);
      consumer.assign(List.of(PARTITION));
      assertThat(consumer.position(PARTITION)).isEqualTo(2);
      loseLastRecord();
      produceRecord(Map.of(), "first");
      produceRecord(Map.of(), "second");

      assertThat(pollKeysUntil(consumer, "second")).containsExactly("first", "second");
    }
  }

  @Test
  void returnsALeaderEpochForTheOffsetOfANativeSubscription() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    produceRecord(Map.of(), "first");
    try (var consumer = createConsumer(Map.of());
        var client = ChainlogClient.connect(cluster.createClientOptions().build(), "reader")) {
      consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(0)));
      var log = new LogName(PARTITION.topic(), 0);
      ReadPosition position = client.findEntry(log, 0).get().orElseThrow().getNextPosition();
      new CheckpointStore(client).savePosition("billing", log, position).get();

      assertThat(getCommittedOffset(consumer))
          .isEqualTo(new OffsetAndMetadata(1, fetchLeaderEpoch(), ""));
    }
  }

  @Test
  void listsNoOffsetOfAnAbandonedHistory() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    produceRecord(Map.of(), "first");
    try (Admin admin = Admin.create(settings);
        var client = ChainlogClient.connect(cluster.createClientOptions().build(), "reader")) {
      commitOffset(admin, "billing", 0);
      new CheckpointStore(client)
          .savePosition(
              "billing",
              new LogName(PARTITION.topic(), 0),
              new ReadPosition(1, /* fingerprint= */ 42))
          .get();

      assertThat(admin.listConsumerGroupOffsets("billing").partitionsToOffsetAndMetadata().get())
          .isEmpty();
    }
  }

  @Test
  void skipsNoRecordOfAConsumerWhosePositionHasNoLeaderEpoch() throws Exception {
    produceAroundBackup();
    try (var consumer = createConsumer(Map.of())) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 2);
      loseLastRecord();
      produceRecord(Map.of(), "first");
      produceRecord(Map.of(), "second");

      assertThat(pollKeysUntil(consumer, "second")).containsExactly("first", "second");
    }
  }

  @Test
  void startsAConsumerWithoutTheControllers() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    produceRecord(Map.of(), "first");
    cluster.getControllers().getFirst().killProcess();
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      socket.waitForControllerLoss();
    }

    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 0);
      waitForKey(consumer, "first");
      // The topic may be missing only from this node's table, so the client must not report that.
      assertThatThrownBy(() -> consumer.partitionsFor("missing", Duration.ofSeconds(2)))
          .hasMessageContaining("Timeout");
    }
  }

  private void produceAroundBackup() throws Exception {
    startCluster(createOptions(directory, 1, 1));
    produceAroundBackup(cluster.getNodes().getFirst());
  }

  private void produceAroundBackupWithSeparateCoordinator() throws Exception {
    startCluster(createOptions(directory, 2, 1).setChainLength(1));
    createSingleCopyTopic("checkpoints", 1);
    LocalProcess node = findHead(PARTITION.topic(), 0);
    assertThat(findHead("checkpoints", 0)).isNotEqualTo(node);
    produceAroundBackup(node);
  }

  private void produceAroundBackup(LocalProcess node) throws Exception {
    produceRecord(Map.of(), "kept");
    createBackup(node);
    produceRecord(Map.of(), "lost");
  }

  private void createBackup(LocalProcess node) throws IOException {
    // A node that stops would hand its log over.
    node.killProcess();
    Clusters.copyDirectory(node.getDataDirectory(), directory.resolve("backup"));
    node.startProcess();
    Clusters.resumeSoleMembers(cluster);
  }

  private Optional<Integer> fetchLeaderEpoch() {
    try (var consumer = createConsumer(Map.of())) {
      consumer.assign(List.of(PARTITION));
      consumer.seek(PARTITION, 0);
      return consumer.poll(TIMEOUT).iterator().next().leaderEpoch();
    }
  }

  private static OffsetAndMetadata getCommittedOffset(KafkaConsumer<String, String> consumer) {
    return requireNonNull(consumer.committed(Set.of(PARTITION)).get(PARTITION));
  }

  private void loseLastRecord() throws IOException {
    Clusters.createWait("the record of the commit offset")
        .until(() -> findLog(PARTITION.topic(), 0).commitOffset() == 2);
    LocalProcess node = findHead(PARTITION.topic(), 0);
    node.killProcess();
    Clusters.rollBackDisk(node, directory.resolve("backup"));
    node.startProcess();
    Cli cli = Cli.createCli(cluster);
    Clusters.createWait("the acceptance of the loss")
        .untilAsserted(
            () -> {
              String command = "log accept-data-loss --log 0 --resume-offset 1";
              long revision =
                  cli.runCommand(command + " --json").parseJson().get("revision").asLong();
              cli.runCommand(command + " --yes --revision " + revision).assertSuccess();
            });
  }

  private void startCluster(LocalClusterOptions.Builder options) {
    cluster = LocalCluster.startCluster(options.setControllerCount(1).setServesKafka(true).build());
    settings.put("bootstrap.servers", cluster.getKafkaBootstrap());
  }

  private void createSingleCopyTopic(String name, int logCount) {
    Cli.createCli(cluster)
        .runCommand(
            "topic create %s --logs %d --chain-length 1 --min-chain-length 1 --key-hash murmur2"
                .formatted(name, logCount))
        .assertSuccess();
  }

  private static void waitForKey(KafkaConsumer<String, String> consumer, String key) {
    var _ = pollKeysUntil(consumer, key);
  }

  private static List<String> pollKeysUntil(KafkaConsumer<String, String> consumer, String key) {
    var keys = new ArrayList<String>();
    Clusters.createWait("the record with key=" + key)
        .pollInSameThread()
        .until(
            () -> {
              consumer
                  .poll(Duration.ofMillis(100))
                  .records(PARTITION)
                  .forEach(record -> keys.add(record.key()));
              return keys.contains(key);
            });
    return keys;
  }

  private boolean isAnsweredByClose(String hexFrame) throws IOException {
    HostPort address = HostPort.parseAddress(cluster.getKafkaBootstrap().getFirst());
    try (var socket = new Socket(address.host(), address.port())) {
      socket.setSoTimeout((int) TIMEOUT.toMillis());
      socket.getOutputStream().write(HexFormat.of().parseHex(hexFrame));
      return socket.getInputStream().read() == -1;
    }
  }

  private LocalProcess findHead(String topic, int index) {
    return cluster.getProcess(findLog(topic, index).members().getFirst().node());
  }

  private LogStatus findLog(String topic, int index) {
    return cluster.waitUntilWhole(TIMEOUT).logs().stream()
        .filter(status -> status.topic().equals(topic) && status.log() == index)
        .findAny()
        .orElseThrow();
  }

  private KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    var merged = new HashMap<>(settings);
    merged.putAll(overrides);
    return new KafkaProducer<>(merged, new StringSerializer(), new StringSerializer());
  }

  private KafkaConsumer<String, String> createConsumer(Map<String, Object> overrides) {
    var merged = new HashMap<>(settings);
    merged.putAll(
        Map.of(
            "group.id", "billing", "auto.offset.reset", "earliest", "enable.auto.commit", false));
    merged.putAll(overrides);
    return new KafkaConsumer<>(merged, new StringDeserializer(), new StringDeserializer());
  }

  private long produceRecord(Map<String, Object> overrides, String key) throws Exception {
    try (var producer = createProducer(overrides)) {
      return producer
          .send(new ProducerRecord<>(PARTITION.topic(), PARTITION.partition(), key, "scan"))
          .get()
          .offset();
    }
  }

  private static void commitOffset(Admin admin, String group, long offset) throws Exception {
    admin
        .alterConsumerGroupOffsets(group, Map.of(PARTITION, new OffsetAndMetadata(offset, "note")))
        .all()
        .get();
  }

  private static Map<String, Object> createLogin(String userName, String password) {
    return Map.of(
        "sasl.jaas.config",
        "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"%s\" password=\"%s\";"
            .formatted(userName, password));
  }

  private String runKcat(String arguments, String input) throws IOException {
    int status = Cli.waitForExit(startKcat(arguments, input));
    assertThat(status).as("%s", Files.readString(directory.resolve("kcat.err"))).isZero();
    return Files.readString(directory.resolve("kcat.out"));
  }

  private Process startKcat(String arguments, String input) throws IOException {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(path -> Files.isExecutable(Path.of(path, "kcat"))),
        "kcat is not installed");
    Path inputFile = Files.writeString(directory.resolve("kcat.in"), input);
    return new ProcessBuilder(
            ("kcat -b " + String.join(",", cluster.getKafkaBootstrap()) + " " + arguments)
                .split(" "))
        .redirectInput(inputFile.toFile())
        .redirectOutput(directory.resolve("kcat.out").toFile())
        .redirectError(directory.resolve("kcat.err").toFile())
        .start();
  }
}
