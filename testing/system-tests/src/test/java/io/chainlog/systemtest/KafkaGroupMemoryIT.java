package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaSocket;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestTopic;
import org.apache.kafka.common.message.OffsetFetchResponseData;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class KafkaGroupMemoryIT {
  private static final int LOG_COUNT = 64;
  private static final int GROUP_COUNT = 1500;

  @TempDir Path directory;

  @Test
  void loadsMoreOffsetsThanTheCoordinatorsHeapHolds() throws IOException {
    try (var cluster =
            LocalCluster.startCluster(
                Clusters.createOptions(directory, 1, LOG_COUNT)
                    .setControllerCount(1)
                    .setGatewayCount(1)
                    .addGatewayJvmOption("-Xmx64m")
                    .setServesKafka(true)
                    .build());
        var socket = new KafkaSocket(cluster.getKafkaBootstrap().getFirst())) {
      var lookup = new FindCoordinatorRequestData().setKey("group-0");
      Clusters.createWait("a coordinator")
          .until(
              () -> socket.callApi(lookup, 0, new FindCoordinatorResponseData()).errorCode() == 0);
      Clusters.createWait("the first offsets")
          .until(() -> fetchOffsets(socket, 0).errorCode() == 0);

      for (int index = 1; index < GROUP_COUNT; index++) {
        OffsetFetchResponseData response = fetchOffsets(socket, index);
        assertThat(response.errorCode()).as("error of group %d", index).isZero();
        assertThat(response.topics().getFirst().partitions()).hasSize(LOG_COUNT);
      }
    }
  }

  private static OffsetFetchResponseData fetchOffsets(KafkaSocket socket, int groupIndex)
      throws IOException {
    var topic =
        new OffsetFetchRequestTopic()
            .setName("default")
            .setPartitionIndexes(IntStream.range(0, LOG_COUNT).boxed().toList());
    var request =
        new OffsetFetchRequestData().setGroupId("group-" + groupIndex).setTopics(List.of(topic));
    return socket.callApi(request, 3, new OffsetFetchResponseData());
  }
}
