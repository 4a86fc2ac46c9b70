package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.systemtest.support.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Fault runs under load, whose histories the benchmark's checker verifies. */
final class BenchmarkIT {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void keepsEveryPromiseUnderSeededFaults(int seed) throws IOException {
    Cli cli = Cli.createCli(directory);
    Files.copy(
        cli.installation().resolve("workloads/random-faults.json"),
        directory.resolve("faults.json"));

    cli.runCommand(
            "bench --workload faults.json --seed %d --report report.json --keep-logs logs"
                .formatted(seed))
        .assertSuccess();

    JsonNode report = JsonMapper.shared().readTree(directory.resolve("report.json"));
    assertThat(report.get("violations")).isEmpty();
    assertThat(report.get("faults").size()).isGreaterThanOrEqualTo(10);
    assertThat(report.get("phases"))
        .isNotEmpty()
        .allSatisfy(
            phase -> {
              assertThat(phase.get("acknowledged_per_s").asDouble()).isPositive();
              assertThat(phase.get("unacknowledged").asLong()).isZero();
            });
  }

  @Test
  void runsDemo() {
    JsonNode report = Cli.createCli(directory).runCommand("demo --json").parseJson();

    assertThat(report.get("violations")).isEmpty();
    assertThat(report.at("/faults/0/action").asString()).isEqualTo("kill");
  }

  @Test
  void namesUnknownWorkloadKey() throws IOException {
    Files.writeString(directory.resolve("typo.json"), "{\"nmae\": \"typo\"}");

    Cli.createCli(directory)
        .runCommand("bench --workload typo.json --report report.json")
        .assertFailure("nmae");
  }
}
