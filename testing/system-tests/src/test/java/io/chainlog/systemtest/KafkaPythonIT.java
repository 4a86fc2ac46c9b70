package io.chainlog.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.launcher.LocalCluster;
import io.chainlog.systemtest.support.Cli;
import io.chainlog.systemtest.support.Clusters;
import io.chainlog.testkit.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** The producer of kafka-python. {@code KAFKA_PYTHON} names an interpreter that has it. */
@EnabledIfEnvironmentVariable(named = "KAFKA_PYTHON", matches = ".+")
final class KafkaPythonIT {
  @TempDir Path directory;

  @Test
  void storesRecordOnceAfterARequestTimeout() throws Exception {
    assertThat(sendDuringPause(/* deliveryTimeoutMs= */ 120_000))
        .containsExactly("first", "second", "third");
  }

  @Test
  @ExpectedFailure(bug = "kafka-python-expiry", message = "values after the expiry")
  void continuesAfterABatchExpiresInFlight() throws Exception {
    assertThat(sendDuringPause(/* deliveryTimeoutMs= */ 5000))
        .startsWith("first")
        .as("values after the expiry")
        .endsWith("third");
  }

  @Test
  void continuesAboveAQuota() throws Exception {
    try (LocalCluster cluster = startCluster()) {
      Cli cli = Cli.createCli(cluster);
      cli.runCommand("quota set topic default 20kB").assertSuccess();
      Process producer = startProducer(cluster, "600000");
      try {
        for (int index = 0; index < 5; index++) {
          sendValue(producer, "x".repeat(30_000) + index, index + ": acknowledged");
        }
      } finally {
        producer.destroyForcibly().waitFor();
      }
      assertThat(cli.runCommand("read --log 0").getLines()).hasSize(5);
    }
  }

  /**
   * Below 2.4 it sends no ApiVersions, and the same Produce version and batch header as kafkajs.
   */
  @Test
  void acceptsAProducerWithAFixedApiVersionUnlessItMayBeKafkaJs() throws Exception {
    try (LocalCluster cluster = startCluster()) {
      for (String version : List.of("2.1", "2.4")) {
        Process producer = startProducer(cluster, "120000", version);
        try {
          sendValue(
              producer,
              version,
              version.equals("2.4") ? "2.4: acknowledged" : "2.1: PolicyViolationError");
        } finally {
          producer.destroyForcibly().waitFor();
        }
      }
      assertThat(cluster.getNodes().getFirst().getLogFile())
          .content()
          .contains("remove its api_version");
    }
  }

  /** Sends a value before, during and after a pause of the node, and returns the stored values. */
  private List<String> sendDuringPause(int deliveryTimeoutMs) throws Exception {
    try (LocalCluster cluster = startCluster()) {
      Process producer = startProducer(cluster, String.valueOf(deliveryTimeoutMs));
      try {
        sendValue(producer, "first", "first: ");
        cluster.getNodes().getFirst().pauseProcess();
        sendValue(producer, "second", "Error sending produce request");
        cluster.getNodes().getFirst().resumeProcess();
        sendValue(producer, "third", "third: ");
      } finally {
        producer.destroyForcibly().waitFor();
      }
      return Cli.createCli(cluster).runCommand("read --log 0").getLines();
    }
  }

  private LocalCluster startCluster() {
    return LocalCluster.startCluster(
        Clusters.createOptions(directory, 1, 1).setControllerCount(1).setServesKafka(true).build());
  }

  private Process startProducer(LocalCluster cluster, String... arguments) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                System.getenv("KAFKA_PYTHON"),
                "src/test/kafka-python/producer.py",
                cluster.getKafkaBootstrap().getFirst()));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(getOutputFile().toFile())
        .start();
  }

  private void sendValue(Process producer, String value, String expectedOutput) throws IOException {
    producer.outputWriter(UTF_8).append(value).append('\n').flush();
    Clusters.createWait("the producer's output")
        .untilAsserted(
            () -> assertThat(Files.readString(getOutputFile())).contains(expectedOutput));
  }

  private Path getOutputFile() {
    return directory.resolve("producer.log");
  }
}
