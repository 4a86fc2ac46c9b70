package io.chainlog.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.report.Report;
import io.chainlog.bench.report.ReportFiles;
import io.chainlog.bench.report.ShardResult;
import io.chainlog.bench.report.ShardResults;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.launcher.LocalCluster;
import io.chainlog.launcher.LocalClusterOptions;
import io.chainlog.platform.FileTrees;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** Runs the command against real processes. */
@Timeout(300)
class BenchCommandTest {
  private static final String WORKLOAD =
      """
      {
        "cluster": {"nodes": 3, "controllers": 1, "logs": 3, "chain_length": 3},
        "preload_bytes": {"hottest": 102400, "each": 10240},
        "clients": {"count": 12, "ids_per_client": 3, "logs_per_client": 2,
          "skew": 1, "request_ids": "shuffled",
          "duplicate_fraction": 0.1, "reconnects_per_s": 2},
        "payload_bytes": {"min": 0, "max": 300},
        "readers": {"tailing_per_log": 2, "stalled": 1, "replaying": 1},
        "phases": [
          {"name": "open", "duration_s": 3, "appends_per_s": 300},
          {"name": "closed", "duration_s": 1, "appends_per_s": "max", "window": 2}
        ],
        "faults": FAULTS,
        "drain_timeout_s": 120
      }
      """;

  private final long startTimeS = Instant.now().getEpochSecond();

  @TempDir private Path directory;

  @Test
  void checksARunWithFaultsAndLeavesNothingBehind() throws IOException {
    Path workload =
        writeWorkload(
            """
            [{"at_s": 1, "action": "rollback", "target": "head:hottest", "age_s": 0.5},
             {"at_s": 2, "action": "reconnect_clients"}]
            """);

    runCommand(
        "--workload", workload, "--report", getReportFile(), "--dir", directory.resolve("run"));

    Report report = ReportFiles.readJson(getReportFile(), Report.class);
    assertChecked(report);
    assertThat(report.faults())
        .extracting(Report.Fault::action)
        .containsExactly("rollback", "reconnect_clients");
    assertThat(report.faults().getFirst().fullyCopiedAfterMs()).isPositive();
    assertThat(report.phases().getFirst().nodeRssMibMax()).isPositive();
    assertThat(directory.resolve("run")).isEmptyDirectory();
    assertThat(ProcessHandle.current().descendants()).isEmpty();
  }

  @Test
  void mergesShardsThatDroveOneRunningCluster() throws IOException {
    Path workload = writeWorkload("[]");
    try (LocalCluster cluster = startCluster();
        ExecutorService executor = Executors.newCachedThreadPool()) {
      IntFunction<Runnable> runShard =
          index -> () -> runCommand(createShardArguments(workload, cluster, index));
      CompletableFuture.allOf(
              CompletableFuture.runAsync(runShard.apply(0), executor),
              CompletableFuture.runAsync(runShard.apply(1), executor))
          .join();
    }

    runCommand(
        "merge",
        directory.resolve("shard-1"),
        directory.resolve("shard-0"),
        "--report",
        getReportFile());
    assertChecked(ReportFiles.readJson(getReportFile(), Report.class));

    Path result = directory.resolve("shard-1");
    Files.writeString(
        result, Files.readString(result).replaceAll("\"hash\":-?[0-9]+", "\"hash\":1"));
    assertThatThrownBy(() -> runCommand("merge", directory.resolve("shard-0"), result))
        .hasMessageContaining("violated P1");
  }

  @Test
  void keepsUncheckedLatenciesOfAShardThatIsStoppedBeforeItsReadBack() throws IOException {
    try (LocalCluster cluster = startCluster()) {
      // Shard 1 never runs, so shard 0 waits for its finish markers.
      Process bench =
          runUntilOutput(
              "reading the logs back", createShardArguments(writeWorkload("[]"), cluster, 0));
      bench.toHandle().destroy();
      bench.onExit().join();
    }

    ShardResult result = ReportFiles.readJson(directory.resolve("shard-0"), ShardResult.class);
    assertThat(result.errors()).containsExactly(ShardResult.UNCHECKED_ERROR);
    assertThat(result.measurements().getPhase(0).appends.getCount()).isPositive();
  }

  @Test
  void continuesToTheCheckIfAnEarlySaveFails() throws IOException {
    // The atomic write cannot create its temporary file while this directory exists.
    Files.createDirectories(directory.resolve("report.json.tmp/child"));

    Process bench =
        runUntilOutput(
            "cannot save the unchecked result",
            "--workload=" + writeWorkload("[]"),
            "--dir=" + directory,
            "--report=" + getReportFile());

    assertThat(bench.inputReader().lines().toList())
        .anyMatch(line -> line.contains("reading the logs back"))
        .anyMatch(line -> line.contains("ReportFlags.publishReport"));
    assertThat(bench.onExit().join().exitValue()).as("the final write fails too").isNotZero();
  }

  @Test
  void reportsUnacknowledgedAppendsWithoutFailing() throws IOException {
    Path result = directory.resolve("result");
    var appends = new AppendHistory();
    appends.addAppend(0, 0, 0);
    appends.closeHistory(1_000_000);
    ReportFiles.writeJsonLine(
        result, ShardResults.createResult(Shard.WHOLE, appends, List.of(), List.of()));

    runCommand("merge", result, "--report", getReportFile());
    assertThat(ReportFiles.readJson(getReportFile(), Report.class).unacknowledged()).isEqualTo(1);
  }

  @Test
  void sigtermEndsEveryProcessAndDeletesTheData() throws IOException {
    Path runDirectory = directory.resolve("run");
    Process bench = startFirstPhase(runDirectory);
    List<ProcessHandle> children = bench.descendants().toList();

    bench.toHandle().destroy();
    bench.onExit().join();

    assertThat(children).hasSizeGreaterThanOrEqualTo(6);
    await().until(() -> children.stream().noneMatch(ProcessHandle::isAlive));
    assertThat(runDirectory).isEmptyDirectory();
  }

  @Test
  void failsARunInWhichAServerExitsWithoutAFault() throws IOException {
    Path runDirectory = directory.resolve("run");
    Process bench = startFirstPhase(runDirectory);
    var record = new Properties();
    for (Path file : FileTrees.listFiles(runDirectory)) {
      if (file.endsWith("node-2/process.properties")) {
        record.load(new StringReader(Files.readString(file)));
      }
    }

    ProcessHandle.of(Long.parseLong(record.getProperty("pid"))).orElseThrow().destroyForcibly();

    assertThat(bench.inputReader().lines().toList())
        .anyMatch(line -> line.contains("node-2 exited by itself"));
    assertThat(bench.onExit().join().exitValue()).isNotZero();
  }

  @Test
  void refusesWhatItCannotDoBeforeItStartsAnything() throws IOException {
    Path workload =
        writeWorkload("[{\"at_s\": 1, \"action\": \"full_disk\", \"target\": \"controller:all\"}]");

    assertThatThrownBy(() -> runCommand("--workload", workload, "--dir", directory))
        .hasMessageContaining("full_disk");
    assertThatThrownBy(() -> runCommand("--workload", workload, "--shard-count", 2))
        .hasMessageContaining("--bootstrap");
    assertThatThrownBy(
            () ->
                runCommand("--workload", workload, "--report", directory.resolve("missing/report")))
        .hasMessageContaining("missing/report");
  }

  /** The command in a JVM of its own, for the test that signals it. */
  public static void main(String[] arguments) {
    System.exit(new CommandLine(new BenchCommand()).execute(arguments));
  }

  private LocalCluster startCluster() throws IOException {
    return LocalCluster.startCluster(
        LocalClusterOptions.createBuilder(directory.resolve("cluster"))
            .setNodeCount(3)
            .setControllerCount(1)
            .build());
  }

  private Object[] createShardArguments(Path workload, LocalCluster cluster, int shardIndex) {
    return new Object[] {
      "--workload=" + workload,
      "--bootstrap=" + cluster.getBootstrap().getFirst(),
      "--dir=" + directory,
      "--shard-index=" + shardIndex,
      "--shard-count=2",
      "--start-time=" + startTimeS,
      "--result=" + directory.resolve("shard-" + shardIndex)
    };
  }

  private Process startFirstPhase(Path runDirectory) throws IOException {
    return runUntilOutput("phase open", "--workload", writeWorkload("[]"), "--dir", runDirectory);
  }

  private static Process runUntilOutput(String expectedText, Object... arguments)
      throws IOException {
    var command = new ArrayList<String>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(BenchCommandTest.class.getName());
    Arrays.stream(arguments).map(Object::toString).forEach(command::add);
    Process bench = new ProcessBuilder(command).redirectErrorStream(true).start();
    assertThat(bench.inputReader().lines().anyMatch(line -> line.contains(expectedText))).isTrue();
    return bench;
  }

  private static void assertChecked(Report report) {
    assertThat(report.violations()).isEmpty();
    assertThat(report.errors()).isEmpty();
    assertThat(report.unacknowledged()).isZero();
    assertThat(report.phases().getFirst().offeredPerS()).isCloseTo(300, withinPercentage(15));
    assertThat(report.phases().getLast().offeredPerS()).isPositive();
    assertThat(report.checked().readBackEntries()).isEqualTo(3 * report.checked().appends());
    assertThat(report.checked().deliveries())
        .isGreaterThanOrEqualTo(2 * (report.checked().appends() - 120));
    assertThat(report.checked().duplicates()).isPositive();
    assertThat(report.checked().latestOffsetAnswers()).isPositive();
  }

  private Path getReportFile() {
    return directory.resolve("report.json");
  }

  private Path writeWorkload(String faults) throws IOException {
    return Files.writeString(
        directory.resolve("workload.json"), WORKLOAD.replace("FAULTS", faults));
  }

  private static void runCommand(Object... arguments) {
    var commandLine = new CommandLine(new BenchCommand());
    new CommandLine.RunLast()
        .execute(
            commandLine.parseArgs(
                Arrays.stream(arguments).map(Object::toString).toArray(String[]::new)));
  }
}
