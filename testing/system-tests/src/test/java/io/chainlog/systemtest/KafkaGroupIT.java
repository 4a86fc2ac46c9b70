package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaSocket;
import io.chainlog.testkit.ExpectedFailure;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A consumer group during the outage of one of its logs, or of the controllers. */
final class KafkaGroupIT {
  private static final TopicPartition PARTITION = new TopicPartition("default", 0);
  private static final Assignment ASSIGNMENT = new Assignment(List.of(PARTITION));

  @TempDir Path directory;
  private LocalCluster cluster;

  @AfterEach
  void killCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsAndRebalancesWhileALogIsUnavailable(boolean hasLeaderEpoch) throws Exception {
    LocalProcess holder = startSeparateHolder();
    produceRecord();
    var consumer = createConsumer();
    try {
      consumer.subscribe(List.of(PARTITION.topic()));
      assertThat(consumer.poll(Clusters.TIMEOUT)).hasSize(1);
      int generation = consumer.groupMetadata().generationId();
      holder.killProcess();

      if (hasLeaderEpoch) {
        consumer.commitSync(Clusters.TIMEOUT);
      } else {
        consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(1)), Clusters.TIMEOUT);
      }
      consumer.enforceRebalance();
      Clusters.createWait("the rebalance")
          .pollInSameThread()
          .until(
              () ->
                  consumer.poll(Duration.ofMillis(100)).isEmpty()
                      && consumer.groupMetadata().generationId() > generation);
      holder.startProcess();
      Clusters.resumeSoleMembers(cluster);
      produceRecord();

      assertThat(consumer.poll(Clusters.TIMEOUT))
          .singleElement()
          .satisfies(record -> assertThat(record.offset()).isEqualTo(1));
      assertThat(consumer.committed(Set.of(PARTITION)))
          .extractingByKey(PARTITION)
          .returns(1L, OffsetAndMetadata::offset);
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  @Test
  void fetchesTheOffsetOfAnUnavailableLogWithoutTheControllers() throws Exception {
    LocalProcess holder = commitAndKillHolder();
    cluster.getControllers().getFirst().killProcess();
    int coordinatorIndex = 1 - cluster.getNodes().indexOf(holder);
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().get(coordinatorIndex))) {
      socket.waitForControllerLoss();
    }

    try (var consumer = createConsumer()) {
      assertThat(consumer.committed(Set.of(PARTITION), Duration.ofSeconds(45)))
          .extractingByKey(PARTITION)
          .returns(1L, OffsetAndMetadata::offset);
    }
  }

  @Test
  void namesNoCoordinatorIfOnlyChainsOfOneAreConfirmed() throws Exception {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 2, 1)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    Cli cli = Cli.createCli(cluster);
    cli.runCommand("topic create checkpoints --logs 1 --chain-length 2").assertSuccess();
    cli.runCommand("topic create audit --logs 48 --chain-length 1 --min-chain-length 1")
        .assertSuccess();
    cluster.waitUntilWhole(Clusters.TIMEOUT);
    // To the first node, this equals a partition from all servers.
    cluster.getControllers().getFirst().killProcess();
    cluster.getNodes().getLast().killProcess();

    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      socket.waitForControllerLoss();
      var request = new FindCoordinatorRequestData().setKey("billing");
      // Read leases may outlast the contact.
      Clusters.createWait("the refusal")
          .until(
              () -> socket.callApi(request, 0, new FindCoordinatorResponseData()).errorCode() != 0);
    }
  }

  @Test
  void readsOtherLogsWithASessionBelowTheVerificationTimeout() throws Exception {
    var _ = commitAndKillHolder();

    var consumer = createConsumer(Map.of("session.timeout.ms", 1000, "heartbeat.interval.ms", 200));
    try {
      consumer.subscribe(List.of(PARTITION.topic(), "checkpoints"));
      assertThat(consumer.poll(Duration.ofSeconds(15)))
          .as("records of the readable topic")
          .isNotEmpty();
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  @Test
  void commitsToAnUnavailableLogWithASessionBelowTheVerificationTimeout() throws Exception {
    LocalProcess holder = startSeparateHolder();
    produceRecord();
    var consumer = createConsumer(Map.of("session.timeout.ms", 1000, "heartbeat.interval.ms", 200));
    try {
      consumer.subscribe(List.of(PARTITION.topic()));
      assertThat(consumer.poll(Clusters.TIMEOUT)).hasSize(1);
      holder.killProcess();

      // On a loaded machine, so short a session can also end by itself.
      Clusters.createWait("the commit")
          .pollInSameThread()
          .ignoreExceptionsInstanceOf(KafkaException.class)
          .untilAsserted(
              () -> {
                consumer.poll(Duration.ofMillis(100));
                consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(1)));
              });

      assertThat(consumer.committed(Set.of(PARTITION)))
          .extractingByKey(PARTITION)
          .returns(1L, OffsetAndMetadata::offset);
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  @Test
  void withholdsALogFromAMemberWithASessionBelowTheVerificationTimeout() throws Exception {
    LocalProcess holder = commitAndKillHolder();
    int coordinatorIndex = 1 - cluster.getNodes().indexOf(holder);

    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().get(coordinatorIndex))) {
      var member = socket.joinGroup("billing", "", /* sessionTimeoutMs= */ 1500);
      assertPartitionIsWithheld(socket.syncGroup("billing", member, ASSIGNMENT));
    }
  }

  @Test
  @ExpectedFailure(bug = "consumer-start-with-unreadable-log", message = "assigned partitions")
  void withholdsALogFromAnAssignmentWithUserData() throws Exception {
    LocalProcess holder = commitAndKillHolder();
    int coordinatorIndex = 1 - cluster.getNodes().indexOf(holder);
    var assignment = new Assignment(List.of(PARTITION), ByteBuffer.allocate(1));

    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().get(coordinatorIndex))) {
      var member = socket.joinGroup("billing", "", /* sessionTimeoutMs= */ 600_000);
      assertPartitionIsWithheld(socket.syncGroup("billing", member, assignment));
    }
  }

  @Test
  void requiresAJoinIfTheCoordinatorRestartsBeforeItStoresAWithheldLog() throws Exception {
    LocalProcess holder = commitAtSeparateHolder();
    int coordinatorIndex = 1 - cluster.getNodes().indexOf(holder);
    String address = cluster.getKafkaBootstrap().get(coordinatorIndex);
    JoinGroupResponseData member;
    try (var socket = new KafkaSocket(address)) {
      member = socket.joinGroup("billing", "", /* sessionTimeoutMs= */ 600_000);
      assertThat(socket.syncGroup("billing", member, ASSIGNMENT).errorCode()).isZero();
      holder.killProcess();
      cluster.getControllers().getFirst().killProcess();
      socket.waitForControllerLoss();
      waitForCoordinator(socket);
      // A member repeats the request if it has missed the response.
      SyncGroupResponseData response = socket.syncGroup("billing", member, ASSIGNMENT);
      if (response.errorCode() == Errors.REBALANCE_IN_PROGRESS.code()) {
        member = socket.joinGroup("billing", member.memberId(), /* sessionTimeoutMs= */ 600_000);
        response = socket.syncGroup("billing", member, ASSIGNMENT);
      }
      assertPartitionIsWithheld(response);
    }

    cluster.getNodes().get(coordinatorIndex).killProcess();
    cluster.getControllers().getFirst().startProcess();
    cluster.getNodes().forEach(LocalProcess::startProcess);
    Clusters.resumeSoleMembers(cluster);
    cluster.waitUntilWhole(Clusters.TIMEOUT);

    var heartbeat =
        new HeartbeatRequestData()
            .setGroupId("billing")
            .setMemberId(member.memberId())
            .setGenerationId(member.generationId());
    Clusters.createWait("the request to join again")
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(
            () -> {
              try (var socket = new KafkaSocket(address)) {
                assertThat(socket.callApi(heartbeat, 0, new HeartbeatResponseData()).errorCode())
                    .isIn(Errors.ILLEGAL_GENERATION.code(), Errors.REBALANCE_IN_PROGRESS.code());
              }
            });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesTheLoadedMembershipOnlyIfALaterValueIsItsCopy(boolean isCopy) throws Exception {
    var _ = commitAtSeparateHolder();
    LocalProcess coordinator = findHead("checkpoints");
    coordinator.killProcess();
    coordinator.startProcess();
    Clusters.resumeSoleMembers(cluster);
    cluster.waitUntilWhole(Clusters.TIMEOUT);

    try (var socket =
            new KafkaSocket(
                cluster.getKafkaBootstrap().get(cluster.getNodes().indexOf(coordinator)));
        var client =
            ChainlogClient.connect(
                cluster.createClientOptions().setRequestTimeout(Clusters.TIMEOUT).build(),
                "compactor")) {
      JoinGroupResponseData member =
          Clusters.createWait("the join")
              .until(
                  () -> socket.joinGroup("billing", "", /* sessionTimeoutMs= */ 600_000),
                  response -> response.errorCode() == 0);
      var registers = new CheckpointTopic(client, "checkpoints");
      var stored = registers.readRegister("billing:group").join().orElseThrow();
      String json = new String(stored.payload(), UTF_8);
      // A compaction writes a copy, and the former coordinator writes a changed value.
      String value = isCopy ? json : json.replace("\"generation\":", "\"generation\":1");
      assertThat(
              registers
                  .writeRegister(
                      "billing:group", stored.requestId() + 1, value.getBytes(UTF_8), List.of())
                  .join())
          .isTrue();

      assertThat(Errors.forCode(socket.syncGroup("billing", member, ASSIGNMENT).errorCode()))
          .isEqualTo(isCopy ? Errors.NONE : Errors.NOT_COORDINATOR);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, Integer.MAX_VALUE})
  void decidesNoCommitByTheEpochOfAnUnconfirmedTable(int leaderEpoch) throws Exception {
    LocalProcess holder = commitAtSeparateHolder();
    int coordinatorIndex = 1 - cluster.getNodes().indexOf(holder);
    var partition =
        new OffsetCommitRequestData.OffsetCommitRequestPartition()
            .setCommittedOffset(1)
            .setCommittedLeaderEpoch(leaderEpoch);
    var topic =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setName(PARTITION.topic())
            .setPartitions(List.of(partition));

    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().get(coordinatorIndex))) {
      var member = socket.joinGroup("billing", "", /* sessionTimeoutMs= */ 600_000);
      assertThat(socket.syncGroup("billing", member, ASSIGNMENT).errorCode()).isZero();
      var request =
          new OffsetCommitRequestData()
              .setGroupId("billing")
              .setMemberId(member.memberId())
              .setGenerationIdOrMemberEpoch(member.generationId())
              .setTopics(List.of(topic));
      // To the coordinator, this equals a partition from all servers.
      holder.killProcess();
      cluster.getControllers().getFirst().pauseProcess();

      assertThatThrownBy(
              () -> {
                var response = socket.callApi(request, 6, new OffsetCommitResponseData());
                Errors.forCode(response.topics().getFirst().partitions().getFirst().errorCode())
                    .maybeThrow();
              })
          .isInstanceOfAny(RetriableException.class, EOFException.class);
    }
  }

  private static void waitForCoordinator(KafkaSocket socket) {
    var lookup = new FindCoordinatorRequestData().setKey("billing");
    Clusters.createWait("a coordinator")
        .until(() -> socket.callApi(lookup, 0, new FindCoordinatorResponseData()).errorCode() == 0);
  }

  private static void assertPartitionIsWithheld(SyncGroupResponseData response) {
    assertThat(Errors.forCode(response.errorCode())).isEqualTo(Errors.NONE);
    assertThat(
            ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment()))
                .partitions())
        .as("assigned partitions")
        .isEmpty();
  }

  private LocalProcess commitAndKillHolder() throws Exception {
    LocalProcess holder = commitAtSeparateHolder();
    holder.killProcess();
    return holder;
  }

  private LocalProcess commitAtSeparateHolder() throws Exception {
    LocalProcess holder = startSeparateHolder();
    produceRecord();
    try (var consumer = createConsumer()) {
      consumer.subscribe(List.of(PARTITION.topic()));
      assertThat(consumer.poll(Clusters.TIMEOUT)).hasSize(1);
      consumer.commitSync(Clusters.TIMEOUT);
    }
    return holder;
  }

  /** Returns the only holder of the partition. Another node holds {@code checkpoints}. */
  private LocalProcess startSeparateHolder() {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 2, 1)
                .setChainLength(1)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    Cli.createCli(cluster)
        .runCommand("topic create checkpoints --logs 1 --chain-length 1 --min-chain-length 1")
        .assertSuccess();
    LocalProcess holder = findHead(PARTITION.topic());
    assertThat(findHead("checkpoints")).isNotEqualTo(holder);
    return holder;
  }

  private LocalProcess commitAndKillController() throws Exception {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 1, 1)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    produceRecord();
    produceRecord();
    try (var consumer = createConsumer()) {
      consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(1)), Clusters.TIMEOUT);
    }
    LocalProcess controller = cluster.getControllers().getFirst();
    controller.killProcess();
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      socket.waitForControllerLoss();
    }
    return controller;
  }

  @Test
  void findsACoordinatorAsSoonAsTheControllersAreDown() throws Exception {
    var _ = commitAndKillController();

    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      var request = new FindCoordinatorRequestData().setKey("billing");
      assertThat(socket.callApi(request, 0, new FindCoordinatorResponseData()).errorCode())
          .as("error of FindCoordinator")
          .isZero();
    }
  }

  @Test
  @ExpectedFailure(bug = "groups-without-controllers", message = "error of FindCoordinator")
  void findsACoordinatorForTheFirstGroupWithoutTheControllers() throws Exception {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 1, 1)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    cluster.getControllers().getFirst().killProcess();

    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      socket.waitForControllerLoss();
      var request = new FindCoordinatorRequestData().setKey("billing");
      assertThat(socket.callApi(request, 0, new FindCoordinatorResponseData()).errorCode())
          .as("error of FindCoordinator")
          .isZero();
    }
  }

  @Test
  void finishesACooperativeRebalanceWithoutTheControllers() throws Exception {
    var _ = commitAndKillController();
    var consumer =
        createConsumer(
            Map.of(
                "enable.auto.commit",
                true,
                "partition.assignment.strategy",
                CooperativeStickyAssignor.class.getName()));
    try {
      consumer.subscribe(List.of(PARTITION.topic(), "checkpoints"));
      assertThat(consumer.poll(Clusters.TIMEOUT)).isNotEmpty();
      int generation = consumer.groupMetadata().generationId();

      // The first round revokes a partition. The member then commits, and starts the second.
      var otherConsumer =
          createConsumer(
              Map.of("partition.assignment.strategy", CooperativeStickyAssignor.class.getName()));
      try {
        otherConsumer.subscribe(consumer.subscription());
        Clusters.createWait("the partition of the second member")
            .until(
                () -> {
                  consumer.poll(Duration.ofMillis(100));
                  otherConsumer.poll(Duration.ofMillis(100));
                  return !otherConsumer.assignment().isEmpty();
                });
        assertThat(otherConsumer.groupMetadata().generationId()).isGreaterThan(generation + 1);
      } finally {
        otherConsumer.close(CloseOptions.timeout(Duration.ZERO));
      }
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  @Test
  void refusesAListingWhileACheckpointLogHasNoLeader() throws Exception {
    LocalProcess holder = commitAtSeparateHolder();
    LocalProcess coordinator = findHead("checkpoints");
    // The log of a restarted sole member is fenced until an operator resumes it.
    coordinator.killProcess();
    coordinator.startProcess();

    try (var socket = new KafkaSocket(cluster.getKafkaAddress(holder))) {
      Clusters.createWait("the refusal")
          .until(
              () -> socket.callApi(new ListGroupsRequestData(), 0, new ListGroupsResponseData()),
              listing -> listing.errorCode() == Errors.COORDINATOR_LOAD_IN_PROGRESS.code());
    }
  }

  @Test
  void listsGroupsWithoutTheControllers() throws Exception {
    var _ = commitAndKillController();

    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      ListGroupsResponseData response =
          Clusters.createWait("a listing without an error")
              .pollDelay(Duration.ZERO)
              .until(
                  () ->
                      socket.callApi(new ListGroupsRequestData(), 0, new ListGroupsResponseData()),
                  listing -> listing.errorCode() == 0);
      assertThat(response.groups()).hasSize(1);
    }
  }

  @Test
  void holdsACommitOfLibrdkafkaUntilTheControllersReturn() throws Exception {
    LocalProcess controller = commitAndKillController();
    var partition =
        new OffsetCommitRequestData.OffsetCommitRequestPartition().setCommittedOffset(2);
    var topic =
        new OffsetCommitRequestData.OffsetCommitRequestTopic()
            .setName(PARTITION.topic())
            .setPartitions(List.of(partition));

    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      socket.callApi(
          new ApiVersionsRequestData()
              .setClientSoftwareName("librdkafka")
              .setClientSoftwareVersion("2.0.2"),
          3,
          new ApiVersionsResponseData());
      waitForCoordinator(socket);
      socket.sendRequest(
          new OffsetCommitRequestData().setGroupId("billing").setTopics(List.of(topic)), 2);
      controller.startProcess();

      assertThat(
              socket
                  .readResponse(2, new OffsetCommitResponseData())
                  .topics()
                  .getFirst()
                  .partitions()
                  .getFirst()
                  .errorCode())
          .isZero();
    }
  }

  @Test
  void startsAMemberWithoutTheControllersAndStoresItAfterwards() throws Exception {
    LocalProcess controller = commitAndKillController();
    var consumer = createConsumer();
    try {
      consumer.subscribe(List.of(PARTITION.topic()));
      assertThat(consumer.poll(Clusters.TIMEOUT))
          .extracting(ConsumerRecord::offset)
          .containsExactly(1L);
      assertThatThrownBy(() -> consumer.commitSync(Duration.ofSeconds(1)))
          .isInstanceOf(TimeoutException.class);
      controller.startProcess();
      consumer.commitSync(Clusters.TIMEOUT);

      // The next coordinator accepts a commit only from a stored member.
      cluster.getNodes().getFirst().killProcess();
      cluster.getNodes().getFirst().startProcess();
      Clusters.resumeSoleMembers(cluster);
      consumer.commitSync(Map.of(PARTITION, new OffsetAndMetadata(2)), Clusters.TIMEOUT);
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }

  private LocalProcess findHead(String topic) {
    return cluster.waitUntilWhole(Clusters.TIMEOUT).logs().stream()
        .filter(log -> log.topic().equals(topic))
        .map(log -> cluster.getProcess(log.members().getFirst().node()))
        .findAny()
        .orElseThrow();
  }

  private void produceRecord() throws Exception {
    Map<String, Object> settings = Map.of("bootstrap.servers", cluster.getKafkaBootstrap());
    try (var producer =
        new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
      producer.send(new ProducerRecord<>(PARTITION.topic(), "scan")).get();
    }
  }

  private KafkaConsumer<String, String> createConsumer() {
    return createConsumer(Map.of());
  }

  private KafkaConsumer<String, String> createConsumer(Map<String, Object> overrides) {
    var settings =
        new HashMap<String, Object>(
            Map.of(
                "bootstrap.servers",
                cluster.getKafkaBootstrap(),
                "group.id",
                "billing",
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                false));
    settings.putAll(overrides);
    return new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  }
}
