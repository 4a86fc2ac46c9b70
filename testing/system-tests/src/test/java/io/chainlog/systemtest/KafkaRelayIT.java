package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Consumers of a log whose only member has no Kafka listener. */
final class KafkaRelayIT {
  private static final TopicPartition PARTITION = new TopicPartition("default", 0);

  @TempDir Path directory;
  private LocalCluster cluster;
  private LocalProcess member;

  @BeforeEach
  void startCluster() throws IOException {
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 2, 1)
                .setChainLength(1)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    member = Clusters.fetchWholeChain(cluster).getFirst();
    // A member that stops would otherwise hand its log over to the relay.
    LocalProcess relay = cluster.getNodes().get(1 - cluster.getNodes().indexOf(member));
    Cli.createCli(cluster).runCommand("node drain " + relay.getId() + " --yes").assertSuccess();
    appendValues("kept");
    member.killProcess();
    Path file = member.getConfigurationFile();
    Files.write(
        file,
        Files.readAllLines(file).stream().filter(line -> !line.startsWith("kafka-")).toList());
    Clusters.copyDirectory(member.getDataDirectory(), directory.resolve("backup"));
    member.startProcess();
    Clusters.resumeSoleMembers(cluster);
  }

  @AfterEach
  void killCluster() {
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void deliversEveryNewRecordAfterALostEnd() throws IOException {
    appendValues("lost");
    try (var consumer = createConsumer("latest")) {
      assertThat(pollValuesUntil(consumer, "lost")).containsExactly("kept", "lost");
      Clusters.createWait("the record of the commit offset")
          .until(() -> Clusters.fetchFirstLog(cluster).commitOffset() == 2);
      member.killProcess();
      Clusters.rollBackDisk(member, directory.resolve("backup"));
      member.startProcess();
      acceptDataLoss("--resume-offset 1");
      appendValues("first", "second");

      assertThat(pollValuesUntil(consumer, "second")).containsExactly("first", "second");
    }
  }

  @Test
  void keepsAPositionThatFollowsALostRange() throws IOException {
    appendValues("before", "lost-value", "after");
    try (var consumer = createConsumer("none")) {
      assertThat(pollValuesUntil(consumer, "after")).hasSize(4);
      member.stopProcess();
      Clusters.corruptValue(member.getDataDirectory(), "lost-value");
      member.startProcess();
      acceptDataLoss("--lost-entries 1");
      appendValues("new");

      assertThat(pollValuesUntil(consumer, "new")).containsExactly("new");
    }
  }

  private void acceptDataLoss(String option) {
    Cli cli = Cli.createCli(cluster);
    Clusters.createWait("the acceptance of the loss")
        .untilAsserted(
            () -> {
              // A read makes the member notice a damaged entry.
              var _ = cli.runCommand("read --log 0 --timeout 1s");
              String command = "log accept-data-loss --log 0 " + option;
              long revision =
                  cli.runCommand(command + " --json").parseJson().get("revision").asLong();
              cli.runCommand(command + " --yes --revision " + revision).assertSuccess();
            });
  }

  private void appendValues(String... values) {
    for (String value : values) {
      Cli.createCli(cluster).runCommand("append --log 0", value + "\n").assertSuccess();
    }
    assertThat(Clusters.fetchWholeChain(cluster)).containsExactly(member);
  }

  private KafkaConsumer<String, String> createConsumer(String offsetReset) {
    var consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers", cluster.getKafkaBootstrap(), "auto.offset.reset", offsetReset),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(List.of(PARTITION));
    consumer.seek(PARTITION, 0);
    return consumer;
  }

  private static List<String> pollValuesUntil(
      KafkaConsumer<String, String> consumer, String lastValue) {
    var values = new ArrayList<String>();
    Clusters.createWait("the record with value=" + lastValue)
        .pollInSameThread()
        .until(
            () -> {
              for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
                values.add(record.value());
              }
              return values.contains(lastValue);
            });
    return values;
  }
}
