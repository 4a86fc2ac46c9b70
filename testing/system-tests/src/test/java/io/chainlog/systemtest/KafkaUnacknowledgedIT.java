package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.systemtest.support.KafkaLoad;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Producers with {@code acks=0}, which learn of no refusal, on nodes with default settings. */
final class KafkaUnacknowledgedIT {
  private static final int LOG_COUNT = 3;

  @TempDir Path directory;
  private LocalCluster cluster;

  @AfterEach
  void killCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void storesEachRecordInThePartitionOfItsKey() {
    List<String> keys = IntStream.range(0, 6).mapToObj(index -> "parcel-" + index).toList();
    List<String> values = IntStream.range(0, 100).mapToObj(index -> "scan-" + index).toList();
    try (var producer = startProducer()) {
      for (String value : values) {
        for (String key : keys) {
          var _ = producer.send(new ProducerRecord<>("default", 0, key, value));
        }
      }
    }

    Cli cli = Cli.createCli(cluster);
    for (String key : keys) {
      Clusters.createWait("the records of key=" + key)
          .untilAsserted(
              () ->
                  assertThat(cli.runCommand("read --json --key " + key).parseJsonLines())
                      .filteredOn(entry -> entry.get("key").asString().equals(key))
                      .extracting(entry -> entry.get("payload").asString())
                      .isEqualTo(values));
    }
  }

  @Test
  void closesTheConnectionAndLogsABatchThatCannotBeStored() {
    try (var producer = startProducer()) {
      var _ = producer.send(new ProducerRecord<>("default", 1, null, "x".repeat(2 << 20)));
      producer.flush();
      Clusters.createWait("the end of the connection")
          .until(() -> KafkaLoad.readMetric(producer, "connection-close-total") > 0);
    }

    Clusters.createWait("the warning")
        .untilAsserted(
            () ->
                assertThat(cluster.getNodes().getFirst().getLogFile())
                    .content()
                    .contains("acks=0 for log=default/1", "maxPayloadBytes"));
  }

  private KafkaProducer<String, String> startProducer() {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 1, LOG_COUNT)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    return new KafkaProducer<>(
        Map.of(
            "bootstrap.servers",
            cluster.getKafkaBootstrap(),
            "acks",
            "0",
            "batch.size",
            500,
            "max.request.size",
            4 << 20),
        new StringSerializer(),
        new StringSerializer());
  }
}
