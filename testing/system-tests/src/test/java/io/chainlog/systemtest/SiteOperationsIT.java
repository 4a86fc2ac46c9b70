package io.chainlog.systemtest;

import static io.chainlog.systemtest.support.Clusters.createOptions;
import static io.chainlog.systemtest.support.Clusters.createWait;
import static io.chainlog.systemtest.support.Clusters.fetchWholeChain;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.cluster.admin.NodeStatus;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The site commands and a Kafka consumer with client.rack. The first site has two nodes. */
final class SiteOperationsIT {
  private static final String SITE = "north";
  private static final TopicPartition PARTITION = new TopicPartition("default", 0);

  @TempDir Path directory;
  private LocalCluster cluster;
  private Cli cli;

  @BeforeEach
  void startCluster() {
    cluster =
        LocalCluster.startCluster(
            createOptions(directory, 4, 1)
                .setSites(List.of("east", "west", SITE))
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    cli = Cli.createCli(cluster);
  }

  @AfterEach
  void killCluster() {
    cluster.close();
  }

  @Test
  void servesConsumerInItsSiteUntilSiteIsDrainedAndLost() {
    cli.runCommand("site set-outage-wait 2h").assertSuccess();
    cli.runCommand("site drain south --yes").assertFailure("no node is in site 'south'");
    cli.runCommand("site declare-lost north --yes").assertFailure("running");
    assertThat(cli.runCommand("site drain north").output()).contains("1 logs");
    assertThat(fetchChainSites()).contains(SITE);

    cli.runCommand("site drain north --yes").assertSuccess();
    createWait("the end of the drain").until(() -> !fetchChainSites().contains(SITE));
    cli.runCommand("site undrain north").assertSuccess();
    createWait("the replica's return").until(() -> fetchChainSites().contains(SITE));

    try (var consumer = createConsumer()) {
      appendAndPoll(consumer, "first");
      createWait("fetches in the consumer's site")
          .until(
              () -> {
                assertThat(consumer.poll(Duration.ofMillis(100))).isEmpty();
                return SITE.equals(findFetchedBroker(consumer).rack());
              });
      appendAndPoll(consumer, "local");

      cluster.getNodes().stream()
          .filter(node -> cluster.getSite(node).equals(SITE))
          .forEach(LocalProcess::killProcess);
      appendAndPoll(consumer, "remote");
    }

    createWait("the declaration")
        .untilAsserted(() -> cli.runCommand("site declare-lost north --yes").assertSuccess());
    assertThat(fetchChainSites()).containsOnly("east", "west");
    assertThat(cluster.fetchStatus().nodes())
        .filteredOn(node -> node.state() == NodeStatus.State.LOST)
        .extracting(NodeStatus::site)
        .containsExactly(SITE);
  }

  private List<String> fetchChainSites() {
    return fetchWholeChain(cluster).stream().map(cluster::getSite).toList();
  }

  private KafkaConsumer<String, String> createConsumer() {
    var consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", cluster.getKafkaBootstrap(), "client.rack", SITE),
            new StringDeserializer(),
            new StringDeserializer());
    consumer.assign(List.of(PARTITION));
    consumer.seek(PARTITION, 0);
    return consumer;
  }

  private void appendAndPoll(KafkaConsumer<String, String> consumer, String value) {
    cli.runCommand("append --log 0", value + "\n").assertSuccess();
    var values = new ArrayList<String>();
    createWait("the record with value=" + value)
        .until(
            () -> {
              consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
              return !values.isEmpty();
            });
    assertThat(values).containsExactly(value);
  }

  /** Returns the consumer's preferred read replica, or without one the leader. */
  private static Node findFetchedBroker(KafkaConsumer<String, String> consumer) {
    var partition = consumer.partitionsFor(PARTITION.topic()).getFirst();
    List<Object> preferredIds =
        consumer.metrics().values().stream()
            .filter(metric -> metric.metricName().name().equals("preferred-read-replica"))
            .map(metric -> metric.metricValue())
            .toList();
    return List.of(partition.replicas()).stream()
        .filter(broker -> preferredIds.contains(broker.id()))
        .findAny()
        .orElse(partition.leader());
  }
}
