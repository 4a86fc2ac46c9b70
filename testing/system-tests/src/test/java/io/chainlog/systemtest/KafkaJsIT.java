package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The producer of kafkajs, whose retries omit every broker that has answered. */
final class KafkaJsIT {
  private static final Path CLIENT_DIRECTORY = Path.of("src/test/kafkajs");
  private static final int LOG_COUNT = 6;

  @TempDir Path directory;
  private LocalCluster cluster;
  private Process producer;

  @AfterEach
  void killProcesses() throws InterruptedException {
    if (producer != null) {
      producer.destroyForcibly().waitFor();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void storesEveryRecordOfACallDuringWhichALeaderFails() throws Exception {
    LocalProcess leader = startProducer("scanner-awaits-sends", 3, LOG_COUNT);
    sendValue("first");
    assertThat(readLine()).isEqualTo("acknowledged");

    leader.pauseProcess();
    sendValue("second");
    leader.killProcess();

    assertThat(readLine()).isEqualTo("acknowledged");
    assertThat(readLogs(LOG_COUNT)).containsOnly(List.of("first", "second"));
  }

  /** The first connection sends ApiVersions, and with three nodes the leader's may not. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void refusesAProducerThatMayMakeConcurrentCalls(int nodeCount) throws Exception {
    LocalProcess leader = startProducer("scanner", nodeCount, LOG_COUNT);

    sendValue("first second");

    assertThat(readLine()).isEqualTo("POLICY_VIOLATION");
    assertThat(readLogs(LOG_COUNT)).containsOnly(List.of());
    assertThat(leader.getLogFile()).content().contains("kafkajs reorders", "'awaits-sends'");
  }

  @Test
  void refusesARecordWithoutAKeyInATopicWithSeveralLogs() throws Exception {
    LocalProcess leader = startProducer("scanner-awaits-sends", 1, 2);

    sendValue("keyless");

    assertThat(readLine()).isEqualTo("POLICY_VIOLATION");
    assertThat(readLogs(2)).containsOnly(List.of());
    assertThat(leader.getLogFile()).content().contains("give each record a key");
    sendValue("keyed");
    assertThat(readLine()).isEqualTo("acknowledged");
  }

  @Test
  void storesARecordWithoutAKeyInATopicWithOneLog() throws Exception {
    var _ = startProducer("scanner-awaits-sends", 1, 1);

    sendValue("keyless");

    assertThat(readLine()).isEqualTo("acknowledged");
    assertThat(readLogs(1)).containsOnly(List.of("keyless"));
  }

  /** Starts a cluster and a producer, and returns the producer's leader. */
  private LocalProcess startProducer(String clientId, int nodeCount, int logCount)
      throws IOException {
    assumeTrue(Files.exists(CLIENT_DIRECTORY.resolve("node_modules")), "kafkajs is not installed");
    cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, nodeCount, logCount)
                .setControllerCount(1)
                .setServesKafka(true)
                .build());
    var command = new ArrayList<>(List.of("node", "--no-warnings", "producer.mjs", clientId));
    command.addAll(cluster.getKafkaBootstrap());
    producer =
        new ProcessBuilder(command)
            .directory(CLIENT_DIRECTORY.toFile())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    return cluster.getNodes().get(cluster.getKafkaBootstrap().indexOf(readLine()));
  }

  private List<List<String>> readLogs(int logCount) {
    return IntStream.range(0, logCount)
        .mapToObj(log -> Cli.createCli(cluster).runCommand("read --log " + log).getLines())
        .toList();
  }

  private void sendValue(String value) throws IOException {
    producer.outputWriter(UTF_8).append(value).append('\n').flush();
    assertThat(readLine()).isEqualTo("sent");
  }

  private String readLine() throws IOException {
    Clusters.createWait("the producer's output")
        .until(() -> producer.inputReader(UTF_8).ready() || !producer.isAlive());
    return producer.inputReader(UTF_8).readLine();
  }
}
