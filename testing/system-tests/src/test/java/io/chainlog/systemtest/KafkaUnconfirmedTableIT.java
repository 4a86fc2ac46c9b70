package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.kafka.cluster.LeaderEpochs;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaSocket;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData;
import org.apache.kafka.common.message.OffsetForLeaderEpochResponseData.EpochEndOffset;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A broker whose chain table may be outdated gives no answer that resets a consumer. */
final class KafkaUnconfirmedTableIT {
  @TempDir Path directory;

  @Test
  void deniesALaterLeaderEpochOnlyFromAConfirmedTable() throws Exception {
    try (var cluster =
            LocalCluster.startCluster(
                Clusters.createOptions(directory, 1, 1)
                    .setControllerCount(1)
                    .setServesKafka(true)
                    .build());
        var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      var log = cluster.waitUntilWhole(Clusters.TIMEOUT).logs().getFirst();
      int laterEpoch = LeaderEpochs.toLeaderEpoch(log.logId(), log.epoch() + 100);
      EpochEndOffset denial =
          Clusters.createWait("a final answer")
              .until(() -> fetchEndOffset(socket, laterEpoch), answer -> answer.errorCode() == 0);
      assertThat(denial.endOffset()).isEqualTo(-1);

      cluster.getControllers().getFirst().killProcess();

      assertThat(Errors.forCode(fetchEndOffsetOnAnySocket(cluster, laterEpoch).errorCode()))
          .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
    }
  }

  /** A broker closes the connection of a request that waits when it loses the controllers. */
  private static EpochEndOffset fetchEndOffsetOnAnySocket(LocalCluster cluster, int leaderEpoch) {
    return Clusters.createWait("an answer")
        .ignoreExceptions()
        .until(
            () -> {
              try (var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
                return fetchEndOffset(socket, leaderEpoch);
              }
            },
            _ -> true);
  }

  private static EpochEndOffset fetchEndOffset(KafkaSocket socket, int leaderEpoch)
      throws IOException {
    var request = new OffsetForLeaderEpochRequestData();
    request
        .topics()
        .add(
            new OffsetForLeaderTopic()
                .setTopic(LocalCluster.DEFAULT_TOPIC)
                .setPartitions(
                    List.of(new OffsetForLeaderPartition().setLeaderEpoch(leaderEpoch))));
    return socket
        .callApi(request, 3, new OffsetForLeaderEpochResponseData())
        .topics()
        .find(LocalCluster.DEFAULT_TOPIC)
        .partitions()
        .getFirst();
  }
}
