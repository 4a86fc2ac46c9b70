package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalProcess;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.testkit.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The producer of kafkajs, whose retries omit every broker that has answered. */
final class KafkaJsIT {
  private static final Path CLIENT_DIRECTORY = Path.of("src/test/kafkajs");
  private static final int LOG_COUNT = 6;

  @TempDir Path directory;

  @Test
  void storesEveryRecordOfACallDuringWhichALeaderFails() throws Exception {
    assertThat(sendDuringFailover(List.of("second")))
        .hasSize(LOG_COUNT)
        .allSatisfy(values -> assertThat(values).containsExactly("first", "second"));
  }

  @Test
  @ExpectedFailure(bug = "kafkajs-concurrent-sends", message = "order of concurrent calls")
  void keepsTheOrderOfConcurrentCallsDuringWhichALeaderFails() throws Exception {
    // Each call retries after a random delay, so about one of 30! outcomes keeps the order.
    List<String> values = IntStream.range(10, 40).mapToObj(index -> "second-" + index).toList();

    assertThat(sendDuringFailover(values).getFirst())
        .containsAll(values)
        .as("order of concurrent calls")
        .isSorted();
  }

  /** Sends each of {@code values} in a concurrent call, and returns the values of each log. */
  private List<List<String>> sendDuringFailover(List<String> values) throws Exception {
    assumeTrue(Files.exists(CLIENT_DIRECTORY.resolve("node_modules")), "kafkajs is not installed");
    try (LocalCluster cluster =
        LocalCluster.startCluster(
            Clusters.createOptions(directory, 3, LOG_COUNT)
                .setControllerCount(1)
                .setServesKafka(true)
                .build())) {
      Process producer = startProducer(cluster);
      try {
        LocalProcess leader =
            cluster.getNodes().get(cluster.getKafkaBootstrap().indexOf(readLine(producer)));
        sendValue(producer, "first");
        assertThat(readLine(producer)).isEqualTo("acknowledged");

        leader.pauseProcess();
        sendValue(producer, String.join(" ", values));
        leader.killProcess();
        assertThat(readLine(producer)).isEqualTo("acknowledged");
      } finally {
        producer.destroyForcibly().waitFor();
      }

      return IntStream.range(0, LOG_COUNT)
          .mapToObj(log -> Cli.createCli(cluster).runCommand("read --log " + log).getLines())
          .toList();
    }
  }

  private static Process startProducer(LocalCluster cluster) throws IOException {
    var command = new ArrayList<>(List.of("node", "--no-warnings", "producer.mjs"));
    command.addAll(cluster.getKafkaBootstrap());
    return new ProcessBuilder(command)
        .directory(CLIENT_DIRECTORY.toFile())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private static void sendValue(Process producer, String value) throws IOException {
    producer.outputWriter(UTF_8).append(value).append('\n').flush();
    assertThat(readLine(producer)).isEqualTo("sent");
  }

  private static String readLine(Process producer) throws IOException {
    Clusters.createWait("the producer's output")
        .until(() -> producer.inputReader(UTF_8).ready() || !producer.isAlive());
    return producer.inputReader(UTF_8).readLine();
  }
}
