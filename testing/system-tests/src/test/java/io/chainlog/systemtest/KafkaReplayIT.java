package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.client.AppendResult;
import io.chainlog.client.ChainlogClient;
import io.chainlog.client.LogName;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Clusters;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Consumers that are behind, for which the node reads ahead. */
final class KafkaReplayIT {
  private static final int LOG_COUNT = 3;
  private static final int ENTRY_COUNT = 2500;

  @Test
  @Timeout(180)
  void deliversEachRecordOnceToConsumersWithDifferentLimits(@TempDir Path directory) {
    try (LocalCluster cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 1, 1)
                .setLogCount(LOG_COUNT)
                .setControllerCount(1)
                .setServesKafka(true)
                .build())) {
      appendEntries(cluster);
      List<CompletableFuture<Void>> replays =
          List.of(
              CompletableFuture.runAsync(() -> replayTopic(cluster, 1 << 20, 50 << 20)),
              CompletableFuture.runAsync(() -> replayTopic(cluster, 1 << 20, 900_000)),
              CompletableFuture.runAsync(() -> replayTopic(cluster, 50_000, 50 << 20)));
      replays.forEach(CompletableFuture::join);
    }
  }

  private static void appendEntries(LocalCluster cluster) {
    try (ChainlogClient client =
        ChainlogClient.connect(cluster.createClientOptions().build(), "c")) {
      var results = new ArrayList<CompletableFuture<AppendResult>>();
      for (int offset = 0; offset < ENTRY_COUNT; offset++) {
        for (int log = 0; log < LOG_COUNT; log++) {
          results.add(
              client.append(
                  new LogName(LocalCluster.DEFAULT_TOPIC, log),
                  offset,
                  createPayload(log, offset)));
        }
      }
      assertThat(results).allMatch(result -> result.join().isAcknowledged());
    }
  }

  private static void replayTopic(LocalCluster cluster, int partitionBytes, int responseBytes) {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            cluster.getKafkaBootstrap(),
            "auto.offset.reset",
            "earliest",
            "max.partition.fetch.bytes",
            partitionBytes,
            "fetch.max.bytes",
            responseBytes);
    try (var consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      consumer.assign(
          IntStream.range(0, LOG_COUNT)
              .mapToObj(log -> new TopicPartition(LocalCluster.DEFAULT_TOPIC, log))
              .toList());
      var nextOffsets = new int[LOG_COUNT];
      while (IntStream.of(nextOffsets).sum() < LOG_COUNT * ENTRY_COUNT) {
        for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofMillis(100))) {
          int expectedOffset = nextOffsets[record.partition()]++;
          assertThat(record.offset()).isEqualTo(expectedOffset);
          assertThat(record.value()).isEqualTo(createPayload(record.partition(), expectedOffset));
        }
      }
    }
  }

  /** A few entries exceed a partition's limit, and one a response's. */
  private static byte[] createPayload(int log, int offset) {
    int byteCount = offset == 1200 ? 1_000_000 : offset % 500 == 7 ? 100_000 : 1000;
    return ByteBuffer.allocate(byteCount).putInt(log).putInt(offset).array();
  }
}
