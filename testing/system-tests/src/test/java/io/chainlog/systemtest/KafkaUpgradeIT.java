package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Producer timestamps and key hashes in a cluster that release 1.1.0 has created. */
final class KafkaUpgradeIT {
  private static final long TIMESTAMP_MS = 1000;

  @TempDir Path directory;

  @Test
  void storesProducerTimestampsFromTheFinalizationOn() throws Exception {
    var unpack =
        new ProcessBuilder(
            "tar", "-xzf", "src/test/fixtures/1.1.0.tar.gz", "-C", directory.toString());
    assertThat(Cli.waitForExit(unpack.start())).isZero();
    try (var cluster =
            LocalCluster.startCluster(
                Clusters.createOptions(directory, 1, 2)
                    .setControllerCount(1)
                    .setServesKafka(true)
                    .build());
        var producer =
            new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", cluster.getKafkaBootstrap()),
                new StringSerializer(),
                new StringSerializer())) {
      Cli cli = Cli.createCli(cluster);
      var record = new ProducerRecord<String, String>("default", 0, TIMESTAMP_MS, null, "scan");
      String append = "append --log 0 --producer-timestamp 1h";

      RecordMetadata before = producer.send(record).get();
      assertThat(readEntry(cli, before).has("producer_timestamp")).isFalse();
      assertThat(readEntry(cli, before).get("timestamp").asLong()).isEqualTo(before.timestamp());
      cli.runCommand(append, "scan").assertFailure("chainlog cluster finalize-upgrade");

      cli.runCommand("cluster finalize-upgrade --yes").assertSuccess();

      RecordMetadata after =
          Clusters.createWait("a record with its own timestamp")
              .until(() -> producer.send(record).get(), sent -> sent.timestamp() == TIMESTAMP_MS);
      assertThat(readEntry(cli, after).get("producer_timestamp").asLong()).isEqualTo(TIMESTAMP_MS);
      cli.runCommand(append, "scan").assertSuccess();
      assertThat(cli.runCommand("topic list --json").parseJsonLines())
          .extracting(topic -> topic.get("key_hash").asString())
          .contains("crc32c");
    }
  }

  private static JsonNode readEntry(Cli cli, RecordMetadata record) {
    return cli.runCommand("read --log 0 --count 1 --json --from " + record.offset()).parseJson();
  }
}
