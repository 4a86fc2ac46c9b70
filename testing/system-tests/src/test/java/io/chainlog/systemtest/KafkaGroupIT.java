package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaSocket;
import io.chainlog.testkit.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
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
    cli.runCommand("topic create audit --logs 48 --chain-length 1").assertSuccess();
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
  @ExpectedFailure(bug = "t27-4", message = "records of the readable topic")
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

  private LocalProcess commitAndKillHolder() throws Exception {
    LocalProcess holder = startSeparateHolder();
    produceRecord();
    try (var consumer = createConsumer()) {
      consumer.subscribe(List.of(PARTITION.topic()));
      assertThat(consumer.poll(Clusters.TIMEOUT)).hasSize(1);
      consumer.commitSync(Clusters.TIMEOUT);
    }
    holder.killProcess();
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
      var lookup = new FindCoordinatorRequestData().setKey("billing");
      Clusters.createWait("a coordinator")
          .until(
              () -> socket.callApi(lookup, 0, new FindCoordinatorResponseData()).errorCode() == 0);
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
