package io.chainlog.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.chainlog.systemtest.support.Cli;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Fault runs under load, whose histories the benchmark's checker verifies. */
final class BenchmarkIT {
  @TempDir Path directory;

  /**
   * A fault that destroys data waits for whole chains, so a slow machine fires fewer faults in one
   * run. It then continues with further seeds, all of which must pass.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  @Timeout(value = 15, unit = TimeUnit.MINUTES)
  void keepsEveryPromiseUnderSeededFaults(int firstSeed) throws IOException {
    Cli cli = Cli.createCli(directory);
    Files.copy(
        cli.installation().resolve("workloads/random-faults.json"),
        directory.resolve("faults.json"));

    for (int seed = firstSeed, faultCount = 0; faultCount < 10; seed += 2) {
      faultCount += runFaults(cli, seed);
    }
  }

  /** Returns the number of faults that fired. */
  private int runFaults(Cli cli, int seed) throws IOException {
    cli.runCommand(
            "bench --workload faults.json --seed %d --report report.json --keep-logs logs"
                .formatted(seed))
        .assertSuccess();

    JsonNode report = JsonMapper.shared().readTree(directory.resolve("report.json"));
    assertThat(report.get("violations")).isEmpty();
    assertThat(report.get("faults")).isNotEmpty();
    assertThat(report.get("phases"))
        .isNotEmpty()
        .allSatisfy(
            phase -> {
              assertThat(phase.get("acknowledged_per_s").asDouble()).isPositive();
              assertThat(phase.get("unacknowledged").asLong()).isZero();
            });
    return report.get("faults").size();
  }

  @Test
  void firesFaultWhoseTargetReturnsLateFromAnEarlierFault() throws IOException {
    Files.writeString(
        directory.resolve("restart.json"),
        """
        {
          "name": "late-restart",
          "cluster": {"nodes": 2, "controllers": 1, "logs": 1, "chain_length": 2},
          "clients": {"count": 2, "logs_per_client": 1},
          "phases": [{"name": "faults", "duration_s": 4, "appends_per_s": 20, "measured": true}],
          "faults": [
            {"at_s": 1, "action": "kill", "target": "node:all", "duration_s": 13},
            {"at_s": 3, "action": "pause", "target": "head:0", "duration_s": 0.1}
          ],
          "drain_timeout_s": 120
        }
        """);

    Cli.createCli(directory)
        .runCommand("bench --workload restart.json --report report.json")
        .assertSuccess();

    assertThat(JsonMapper.shared().readTree(directory.resolve("report.json")).get("faults"))
        .hasSize(2);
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
