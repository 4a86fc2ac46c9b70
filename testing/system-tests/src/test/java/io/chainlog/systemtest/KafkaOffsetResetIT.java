package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaSocket;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartition;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

  private static OffsetFetchResponsePartition commitAndFetchOffset(KafkaSocket socket, long offset)
      throws IOException {
    assertThat(commitOffset(socket, offset))
        .as("commit of offset=%d", offset)
        .isEqualTo(Errors.NONE);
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
    var topic =
        new OffsetCommitRequestTopic()
            .setName(TOPIC)
            .setPartitions(List.of(new OffsetCommitRequestPartition().setCommittedOffset(offset)));
    var request = new OffsetCommitRequestData().setGroupId(GROUP_ID).setTopics(List.of(topic));
    return Clusters.createWait("the result of the commit")
        .until(
            () ->
                Errors.forCode(
                    socket
                        .callApi(request, 5, new OffsetCommitResponseData())
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .errorCode()),
            error -> !(error.exception() instanceof RetriableException));
  }
}
