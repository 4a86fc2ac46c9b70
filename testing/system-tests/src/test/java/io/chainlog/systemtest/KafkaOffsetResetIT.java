package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaSocket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor.Assignment;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatResponseData;
import org.apache.kafka.common.message.JoinGroupResponseData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A group's offsets in a trimmed log. */
final class KafkaOffsetResetIT {
  private static final String GROUP_ID = "billing";
  private static final String TOPIC = "default";

  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startClusterWithTrimmedLog() {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 1, 1)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    Cli cli = Cli.createCli(cluster);
    cli.runCommand("topic create checkpoints --logs 1 --chain-length 1 --min-chain-length 1")
        .assertSuccess();
    cli.runCommand("append --log 0", Clusters.createInput(3)).assertSuccess();
    cli.runCommand("append --log 0", Clusters.createInput(2)).assertSuccess();
    Clusters.createWait("the trim")
        .untilAsserted(() -> cli.runCommand("log trim --log 0 --before 3 --yes").assertSuccess());
    Clusters.createWait("the new start offset")
        .until(
            () ->
                cli.runCommand("latest --log 0 --json").parseJson().get("start_offset").asLong()
                    == 3);
  }

  @AfterEach
  void killCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void resetsAnOffsetWithTheNegativeCommitsOfKafkaJs() throws IOException {
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      for (long offset : List.of(1, -2, 5, -1, 5, -2)) {
        assertThat(commitAndFetchOffset(socket, offset).committedOffset())
            .isEqualTo(offset == -2 ? 3 : offset);
      }
      assertThat(commitOffset(socket, -3)).isEqualTo(Errors.OFFSET_OUT_OF_RANGE);
    }
  }

  @Test
  void storesAnEpochWithAnOffsetWhosePreviousRecordIsTrimmed() throws IOException {
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      assertThat(commitAndFetchOffset(socket, 3).committedLeaderEpoch()).isPositive();
    }
  }

  @Test
  void keepsASuccessorsOffsetAgainstACommitOfTheFormerCoordinator() throws IOException {
    var log = new LogName(TOPIC, 0);
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst());
        var client = ChainlogClient.connect(cluster.createClientOptions().build(), "successor")) {
      assertThat(commitOffset(socket, 3)).isEqualTo(Errors.NONE);
      // These are the writes of a coordinator that takes over while this one is paused.
      var registers = new CheckpointTopic(client, "checkpoints");
      var stored = registers.readRegister("billing:group").join().orElseThrow();
      byte[] membership =
          new String(stored.payload(), UTF_8)
              .replaceAll("\"writerId\":-?\\d+", "\"writerId\":1")
              .getBytes(UTF_8);
      assertThat(
              registers
                  .writeRegister("billing:group", stored.requestId() + 1, membership, List.of())
                  .join())
          .isTrue();
      var checkpoints = new CheckpointStore(client);
      checkpoints.saveOffset(GROUP_ID, log, 4).join();

      assertThat(sendCommit(socket, 5, -1)).isEqualTo(Errors.NOT_COORDINATOR);
      assertThat(checkpoints.loadOffset(GROUP_ID, log).join()).hasValue(4);
    }
  }

  @Test
  void acceptsACommitThatRepeatsTheEpochOfItsOffsetFetch() throws IOException {
    int leaderEpoch;
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      leaderEpoch = commitAndFetchOffset(socket, 5).committedLeaderEpoch();
    }
    cluster.getNodes().getFirst().stopProcess();
    cluster.getNodes().getFirst().startProcess();
    cluster.waitUntilWhole(Clusters.TIMEOUT);
    Cli.createCli(cluster).runCommand("append --log 0", Clusters.createInput(1)).assertSuccess();

    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      // Sarama never updates the epoch of a session.
      assertThat(commitOffset(socket, 6, leaderEpoch)).isEqualTo(Errors.NONE);
      assertThat(fetchOffset(socket).committedLeaderEpoch()).isGreaterThan(leaderEpoch);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsNoOffsetAfterItsDeletionInARecreatedTopic(boolean hasCommitted) throws IOException {
    Cli cli = Cli.createCli(cluster);
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      assertThat(commitOffset(socket, 3)).isEqualTo(Errors.NONE);
      JoinGroupResponseData member = socket.joinGroup(GROUP_ID, "", 60_000);
      var assignment = new Assignment(List.of(new TopicPartition(TOPIC, 0)));
      assertThat(socket.syncGroup(GROUP_ID, member, assignment).errorCode()).isZero();
      socket.callApi(
          new LeaveGroupRequestData().setGroupId(GROUP_ID).setMemberId(member.memberId()),
          0,
          new LeaveGroupResponseData());
      cli.runCommand("topic delete default --yes").assertSuccess();
      Clusters.createWait("the new topic")
          .untilAsserted(
              () ->
                  cli.runCommand(
                          "topic create default --logs 1 --chain-length 1 --min-chain-length 1")
                      .assertSuccess());
      long firstOffset =
          Clusters.createWait("the first offset of the new topic")
              .until(() -> fetchOffset(socket).committedOffset(), offset -> offset > 5);
      if (hasCommitted) {
        assertThat(commitOffset(socket, firstOffset)).isEqualTo(Errors.NONE);
      }

      var topic = new OffsetDeleteRequestData.OffsetDeleteRequestTopic().setName(TOPIC);
      topic.partitions().add(new OffsetDeleteRequestData.OffsetDeleteRequestPartition());
      var deletion = new OffsetDeleteRequestData().setGroupId(GROUP_ID);
      deletion.topics().add(topic);
      assertThat(socket.callApi(deletion, 0, new OffsetDeleteResponseData()).errorCode()).isZero();

      assertThat(fetchOffset(socket).committedOffset()).isEqualTo(-1);
    }
  }

  @Test
  void returnsAnOffsetWhosePreviousRecordTheArchiveHasLost() throws IOException {
    Cli cli = Cli.createCli(cluster);
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      for (Path object : commitArchivedOffset(socket)) {
        Files.delete(object);
      }

      assertThat(fetchOffset(socket).committedOffset()).isEqualTo(4);
      assertThat(cli.runCommand("checkpoint list").output()).contains(GROUP_ID, "UNVERIFIABLE");
      assertThat(commitAndFetchOffset(socket, 6).committedOffset()).isEqualTo(6);
    }
  }

  @Test
  void withholdsALogWhoseOffsetNeedsAnUnavailableStore() throws IOException {
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      for (Path object : commitArchivedOffset(socket)) {
        // A read of a link to itself fails with an I/O error.
        Files.delete(object);
        Files.createSymbolicLink(object, object);
      }

      SyncGroupResponseData response =
          socket.syncGroup(
              GROUP_ID,
              socket.joinGroup(GROUP_ID, "", 60_000),
              new Assignment(List.of(new TopicPartition(TOPIC, 0))));

      assertThat(response.errorCode()).isZero();
      assertThat(
              ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment()))
                  .partitions())
          .isEmpty();
    }
  }

  /**
   * The commits stand for a slow store, which answers one verification in time and not the next.
   */
  @Test
  void keepsAReleasedLogInTheNextAssignment() throws IOException {
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      for (Path object : commitArchivedOffset(socket)) {
        Files.delete(object);
        Files.createSymbolicLink(object, object);
      }
      JoinGroupResponseData member = socket.joinGroup(GROUP_ID, "", 300_000);
      assertThat(assignPartition(socket, member)).isEmpty();
      assertThat(commitAsMember(socket, member, 6)).isEqualTo(Errors.NONE);
      var heartbeat =
          new HeartbeatRequestData()
              .setGroupId(GROUP_ID)
              .setMemberId(member.memberId())
              .setGenerationId(member.generationId());
      Clusters.createWait("the release")
          .until(
              () ->
                  socket.callApi(heartbeat, 0, new HeartbeatResponseData()).errorCode()
                      == Errors.REBALANCE_IN_PROGRESS.code());
      assertThat(commitAsMember(socket, member, 5)).isEqualTo(Errors.NONE);

      assertThat(assignPartition(socket, socket.joinGroup(GROUP_ID, member.memberId(), 300_000)))
          .hasSize(1);
      // A rebalance with another cause verifies the offset again.
      assertThat(assignPartition(socket, socket.joinGroup(GROUP_ID, member.memberId(), 300_000)))
          .isEmpty();
    }
  }

  private static List<TopicPartition> assignPartition(
      KafkaSocket socket, JoinGroupResponseData member) throws IOException {
    SyncGroupResponseData response =
        socket.syncGroup(GROUP_ID, member, new Assignment(List.of(new TopicPartition(TOPIC, 0))));
    assertThat(response.errorCode()).isZero();
    return ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(response.assignment()))
        .partitions();
  }

  private static Errors commitAsMember(
      KafkaSocket socket, JoinGroupResponseData member, long offset) throws IOException {
    return sendCommit(
        socket,
        createCommit(offset, -1)
            .setMemberId(member.memberId())
            .setGenerationIdOrMemberEpoch(member.generationId()));
  }

  /** The save of offset 6 verifies the earlier one, which is archived. */
  @ParameterizedTest
  @ValueSource(longs = {5, 6})
  void storesAMembersCommitWithoutAnEpochWhileTheStoreIsUnavailable(long offset)
      throws IOException {
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      for (Path object : commitArchivedOffset(socket)) {
        Files.delete(object);
        Files.createSymbolicLink(object, object);
      }
      JoinGroupResponseData member = socket.joinGroup(GROUP_ID, "", 300_000);
      assertThat(socket.syncGroup(GROUP_ID, member, new Assignment(List.of())).errorCode())
          .isZero();

      assertThat(commitAsMember(socket, member, offset)).isEqualTo(Errors.NONE);
    }
  }

  /** Commits offset 4, trims the log before offset 5, and returns the objects with its entries. */
  private List<Path> commitArchivedOffset(KafkaSocket socket) throws IOException {
    Cli cli = Cli.createCli(cluster);
    assertThat(commitOffset(socket, 4)).isEqualTo(Errors.NONE);
    cli.runCommand("append --log 0", Clusters.createInput(1)).assertSuccess();
    cluster.startArchive();
    Clusters.createWait("the upload")
        .until(
            () ->
                cluster.fetchStatus().archives().stream()
                    .anyMatch(
                        archive ->
                            archive.topic().name().equals(TOPIC)
                                && archive.logs().getFirst().archivedOffset() == 6));
    cluster.getArchiver().killProcess();
    cli.runCommand("log trim --log 0 --before 5 --yes").assertSuccess();
    Clusters.createWait("the trim")
        .until(
            () ->
                cluster.fetchStatus().logs().stream()
                    .anyMatch(log -> log.topic().equals(TOPIC) && log.startOffset() == 5));
    try (Stream<Path> paths =
        Files.walk(cluster.getDirectory().resolve("archive/topics/default"))) {
      return paths
          .filter(path -> Files.isRegularFile(path) && path.toString().contains("/entries/"))
          .toList();
    }
  }

  @Test
  void tellsFranzGoThatItsCoordinatorIsUnavailable() throws IOException {
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      cluster.getControllers().getFirst().killProcess();
      socket.waitForControllerLoss();
      socket.callApi(
          new ApiVersionsRequestData().setClientSoftwareName("kgo"),
          3,
          new ApiVersionsResponseData());
      var topic = new OffsetFetchRequestTopic().setName("missing").setPartitionIndexes(List.of(0));
      var request = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));

      assertThat(
              Errors.forCode(socket.callApi(request, 5, new OffsetFetchResponseData()).errorCode()))
          .isIn(Errors.NOT_COORDINATOR, Errors.COORDINATOR_NOT_AVAILABLE);
    }
  }

  private static OffsetFetchResponsePartition commitAndFetchOffset(KafkaSocket socket, long offset)
      throws IOException {
    assertThat(commitOffset(socket, offset))
        .as("commit of offset=%d", offset)
        .isEqualTo(Errors.NONE);
    return fetchOffset(socket);
  }

  private static OffsetFetchResponsePartition fetchOffset(KafkaSocket socket) throws IOException {
    var topic = new OffsetFetchRequestTopic().setName(TOPIC).setPartitionIndexes(List.of(0));
    var request = new OffsetFetchRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));
    var partition =
        socket
            .callApi(request, 5, new OffsetFetchResponseData())
            .topics()
            .getFirst()
            .partitions()
            .getFirst();
    assertThat(partition.errorCode()).isZero();
    assertThat(partition.metadata()).isEmpty();
    return partition;
  }

  private static Errors commitOffset(KafkaSocket socket, long offset) {
    return commitOffset(socket, offset, -1);
  }

  private static Errors commitOffset(KafkaSocket socket, long offset, int leaderEpoch) {
    return Clusters.createWait("the result of the commit")
        .until(
            () -> sendCommit(socket, offset, leaderEpoch),
            error -> !(error.exception() instanceof RetriableException));
  }

  private static Errors sendCommit(KafkaSocket socket, long offset, int leaderEpoch)
      throws IOException {
    return sendCommit(socket, createCommit(offset, leaderEpoch));
  }

  private static OffsetCommitRequestData createCommit(long offset, int leaderEpoch) {
    var partition =
        new OffsetCommitRequestPartition()
            .setCommittedOffset(offset)
            .setCommittedLeaderEpoch(leaderEpoch);
    var topic = new OffsetCommitRequestTopic().setName(TOPIC).setPartitions(List.of(partition));
    return new OffsetCommitRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));
  }

  private static Errors sendCommit(KafkaSocket socket, OffsetCommitRequestData request)
      throws IOException {
    return Errors.forCode(
        socket
            .callApi(request, 6, new OffsetCommitResponseData())
            .topics()
            .getFirst()
            .partitions()
            .getFirst()
            .errorCode());
  }
}
