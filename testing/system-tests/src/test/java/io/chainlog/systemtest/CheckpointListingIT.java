package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.client.ReadPosition;
import io.chainlog.client.checkpoint.CheckpointId;
import io.chainlog.client.checkpoint.CheckpointStore;
import io.chainlog.client.checkpoint.CheckpointTopic;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaSocket;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Listings of lost and of large registers, on one node with a heap of 128 MiB. */
final class CheckpointListingIT {
  private static final LogName LOG = new LogName("default", 0);

  private LocalCluster cluster;
  private LocalProcess node;
  private ChainlogClient client;
  private Cli cli;

  @BeforeEach
  void startCluster(@TempDir Path directory) {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 1, 1)
                .setControllerCount(1)
                .setServesKafka(true)
                .putNodeSetting("skip-warm-up", "true")
                .addNodeJvmOption("-Xms128m")
                .addNodeJvmOption("-Xmx128m")
                .build());
    node = cluster.getNodes().getFirst();
    client =
        ChainlogClient.connect(
            cluster.createClientOptions().setRequestTimeout(Clusters.TIMEOUT).build(), "reader");
    cli = Cli.createCli(cluster);
    cli.runCommand("topic create checkpoints --logs 2 --chain-length 1 --min-chain-length 1")
        .assertSuccess();
    for (int index = 0; index < 3; index++) {
      client.append(LOG, new byte[1]).join().getOffsetOrThrow();
    }
  }

  @AfterEach
  void stopCluster() {
    client.close();
    cluster.close();
  }

  @Test
  void reportsLostOffsetOfGroupWithLostMembershipUntilACommit() throws IOException {
    var store = new CheckpointStore(client);
    store.saveOffset("billing", LOG, 1).join();
    store
        .saveRecord(new CheckpointId("billing", LOG), ReadPosition.ofOffset(2), "lost-offset")
        .join();
    writeMembership("billing", "lostMembers0");
    // The start writes the request ids to the client index, before it admits an append.
    node.stopProcess();
    node.startProcess();
    store.saveOffset("intact", LOG, 3).join();
    node.stopProcess();
    Clusters.corruptValue(node.getDataDirectory(), "lost-offset");
    Clusters.corruptValue(node.getDataDirectory(), "lostMembers0");
    node.startProcess();
    Clusters.createWait("the acceptance of the loss")
        .untilAsserted(
            () -> {
              var _ = cli.runCommand("read --topic checkpoints --log 1 --timeout 1s");
              cli.runCommand(
                      "log accept-data-loss --topic checkpoints --log 1 --lost-entries 2 --yes")
                  .assertSuccess();
            });
    cluster.waitUntilWhole(Clusters.TIMEOUT);

    assertThat(cli.runCommand("checkpoint list").output())
        .containsPattern("billing +default/0 +none +3 +unknown +LOST")
        .containsPattern("intact +default/0 +3 +3 +0 +OK");
    assertThat(cli.runCommand("checkpoint show billing").output())
        .containsPattern("billing +default/0 +none +3 +unknown +LOST");
    var allOffsets = new OffsetFetchRequestData().setGroupId("billing").setTopics(null);
    var oneOffset =
        new OffsetFetchRequestData()
            .setGroupId("billing")
            .setTopics(
                List.of(
                    new OffsetFetchRequestTopic()
                        .setName(LOG.topic())
                        .setPartitionIndexes(List.of(0))));
    for (OffsetFetchRequestData request : List.of(allOffsets, oneOffset)) {
      OffsetFetchResponsePartition partition = fetchOffset(request);
      assertThat(partition.errorCode()).isEqualTo(Errors.OFFSET_OUT_OF_RANGE.code());
      assertThat(partition.committedOffset()).isEqualTo(-1);
    }

    var commit =
        new OffsetCommitRequestData()
            .setGroupId("billing")
            .setTopics(
                List.of(
                    new OffsetCommitRequestTopic()
                        .setName(LOG.topic())
                        .setPartitions(
                            List.of(new OffsetCommitRequestPartition().setCommittedOffset(3)))));
    Clusters.createWait("the commit")
        .until(
            () ->
                callApi(commit, 2, new OffsetCommitResponseData())
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .errorCode()
                    == 0);
    assertThat(fetchOffset(allOffsets).committedOffset()).isEqualTo(3);
  }

  @Test
  void listsLostCheckpointInATopicOfOneLogAlsoAfterATrim() throws IOException {
    cli.runCommand("topic create single --logs 1 --chain-length 1 --min-chain-length 1")
        .assertSuccess();
    var store = new CheckpointStore(client, "single");
    var lostId = new CheckpointId("billing", LOG);
    store.saveRecord(lostId, ReadPosition.ofOffset(2), "lost-offset").join();
    // The start writes the request ids to the client index, before it admits an append.
    node.stopProcess();
    node.startProcess();
    store.saveOffset("intact", LOG, 3).join();
    node.stopProcess();
    Clusters.corruptValue(node.getDataDirectory(), "lost-offset");
    node.startProcess();
    Clusters.createWait("the acceptance of the loss")
        .untilAsserted(
            () -> {
              var _ = cli.runCommand("read --topic single --log 0 --timeout 1s");
              cli.runCommand("log accept-data-loss --topic single --log 0 --lost-entries 1 --yes")
                  .assertSuccess();
            });
    cluster.waitUntilWhole(Clusters.TIMEOUT);

    assertThat(store.listStatuses().join())
        .hasSize(2)
        .hasEntrySatisfying(lostId, status -> assertThat(status.isLost()).isTrue());

    cli.runCommand("log trim --topic single --log 0 --before 1 --yes").assertSuccess();
    Clusters.createWait("the trim")
        .until(() -> client.getOffsetRange(new LogName("single", 0)).join().startOffset() == 1);
    assertThat(store.listStatuses().join())
        .hasSize(2)
        .hasEntrySatisfying(lostId, status -> assertThat(status.isLost()).isTrue());
  }

  @Test
  void listsGroupsWhoseMembershipsExceedTheHeap() {
    for (int index = 0; index < 200; index++) {
      writeMembership("large-" + index, "A".repeat(1_000_000));
    }
    writeMembership("small", "");
    // A new coordinator restores the groups that have members.
    node.stopProcess();
    node.startProcess();

    Clusters.createWait("the listing")
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () ->
                callApi(new ListGroupsRequestData(), 0, new ListGroupsResponseData())
                        .groups()
                        .size()
                    == 201);
    var describe = new DescribeGroupsRequestData();
    describe.groups().add("small");
    IntStream.range(0, 200).forEach(index -> describe.groups().add("large-" + index));
    Clusters.createWait("the description")
        .until(
            () ->
                callApi(describe, 0, new DescribeGroupsResponseData())
                        .groups()
                        .getFirst()
                        .members()
                        .size()
                    == 1);
    assertThat(node.getLogFile()).content().doesNotContain("OutOfMemory");
  }

  @Test
  void listsOffsetsBesideLargeMetadataOfOtherGroups() {
    var store = new CheckpointStore(client);
    IntStream.range(0, 600)
        .mapToObj(
            index ->
                store.saveRecord(
                    new CheckpointId("large-" + index, LOG),
                    ReadPosition.ofOffset(0),
                    "x".repeat(30_000)))
        .toList()
        .forEach(CompletableFuture::join);
    store.saveOffset("small", LOG, 2).join();

    assertThat(
            fetchOffset(new OffsetFetchRequestData().setGroupId("small").setTopics(null))
                .committedOffset())
        .isEqualTo(2);
  }

  @Test
  void listsOffsetsIfTheGroupsExceedTheCacheLimit() throws IOException {
    // Each summary counts 1,407 bytes, and the limit is 16 MiB.
    byte[] json =
        """
        {"groupId":"%s","writerId":1,"generation":1,"protocolType":"%s","protocolName":"",
        "leaderId":"","members":[]}
        """
            .formatted("g".repeat(1024), "p".repeat(255))
            .getBytes(UTF_8);
    var registers = new CheckpointTopic(client, CheckpointStore.DEFAULT_TOPIC);
    for (int startIndex = 0; startIndex < 12_500; startIndex += 250) {
      IntStream.range(startIndex, startIndex + 250)
          .mapToObj(
              index -> registers.writeRegister("large-" + index + ":group", 0, json, List.of()))
          .toList()
          .forEach(CompletableFuture::join);
    }
    new CheckpointStore(client).saveOffset("small", LOG, 2).join();

    assertThat(
            fetchOffset(new OffsetFetchRequestData().setGroupId("small").setTopics(null))
                .committedOffset())
        .isEqualTo(2);
    assertThat(callApi(new ListGroupsRequestData(), 0, new ListGroupsResponseData()).errorCode())
        .as("error of a listing above the limit")
        .isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE.code());
  }

  @Test
  void describesGroupsWithoutAScanForEachRequest() throws IOException {
    // Each scan logs one warning for this value.
    new CheckpointTopic(client, CheckpointStore.DEFAULT_TOPIC)
        .writeRegister("invalid:group", 0, new byte[1], List.of())
        .join();
    writeMembership("billing", "");
    new CheckpointStore(client).saveOffset("native", LOG, 1).join();

    for (int index = 0; index < 40; index++) {
      var request =
          new DescribeGroupsRequestData().setGroups(List.of(index % 2 == 0 ? "billing" : "native"));
      String expectedState = index % 2 == 0 ? "Stable" : "Empty";
      Clusters.createWait("the description")
          .until(
              () ->
                  callApi(request, 0, new DescribeGroupsResponseData())
                      .groups()
                      .getFirst()
                      .groupState()
                      .equals(expectedState));
    }

    assertThat(Files.readAllLines(node.getLogFile()))
        .filteredOn(line -> line.contains("group invalid is malformed"))
        .hasSizeLessThan(10);
  }

  @Test
  void listsCurrentGroupsAndOffsetsWithoutAScanForEachRequest() throws IOException {
    // Each scan logs one warning for this value.
    new CheckpointTopic(client, CheckpointStore.DEFAULT_TOPIC)
        .writeRegister("invalid:group", 0, new byte[1], List.of())
        .join();
    var store = new CheckpointStore(client);

    for (int index = 0; index < 30; index++) {
      String name = "native-" + index;
      store.saveOffset(name, LOG, index % 4).join();

      assertThat(
              fetchOffset(new OffsetFetchRequestData().setGroupId(name).setTopics(null))
                  .committedOffset())
          .isEqualTo(index % 4);
      assertThat(callApi(new ListGroupsRequestData(), 0, new ListGroupsResponseData()).groups())
          .hasSize(index + 2);
    }

    assertThat(Files.readAllLines(node.getLogFile()))
        .filteredOn(line -> line.contains("group invalid is malformed"))
        .hasSizeLessThan(10);
  }

  private void writeMembership(String groupId, String base64Metadata) {
    String json =
        """
      {"groupId":"%s","writerId":1,"generation":1,"protocolType":"test","protocolName":"test",
      "leaderId":"member","members":[{"memberId":"member","identity":{"clientId":"c","host":"h"},
      "sessionTimeoutMs":300000,"rebalanceTimeoutMs":300000,"metadata":"%s","assignment":"",
      "topicIds":{}}]}
      """
            .formatted(groupId, base64Metadata);
    assertThat(
            new CheckpointTopic(client, CheckpointStore.DEFAULT_TOPIC)
                .writeRegister(
                    CheckpointId.formatGroupClientId(groupId), 0, json.getBytes(UTF_8), List.of())
                .join())
        .isTrue();
  }

  /** The gateway closes the connection after a temporary error. */
  private OffsetFetchResponsePartition fetchOffset(OffsetFetchRequestData request) {
    return Clusters.createWait("the offset")
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> callApi(request, 2, new OffsetFetchResponseData()),
            response -> response.errorCode() == 0)
        .topics()
        .getFirst()
        .partitions()
        .getFirst();
  }

  private <T extends ApiMessage> T callApi(ApiMessage request, int version, T response)
      throws IOException {
    try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      return socket.callApi(request, version, response);
    }
  }
}
