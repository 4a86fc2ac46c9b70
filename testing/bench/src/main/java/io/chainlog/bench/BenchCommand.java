package io.chainlog.bench;

import io.chainlog.bench.chainlog.ChainlogSystem;
import io.chainlog.bench.report.ReportFiles;
import io.chainlog.bench.report.ShardResult;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.workload.WorkloadParser;
import io.chainlog.launcher.CommandPlugin;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code chainlog bench}. */
@Command(
    name = "bench",
    description = "Runs a workload with faults, checks the history and reports the latencies.",
    subcommands = MergeCommand.class,
    sortOptions = false)
public final class BenchCommand implements CommandPlugin {
  /** A later start time is taken for a mistake in its unit. */
  private static final Duration MAX_START_DELAY = Duration.ofHours(24);

  @Option(names = "--workload", paramLabel = "FILE", description = "The workload to run. Required.")
  private @Nullable Path workloadFile;

  @Mixin private ReportFlags reportFlags = new ReportFlags();

  @Option(names = "--seed", paramLabel = "N", description = "Replaces the workload's seed.")
  private @Nullable Long seed;

  @Mixin private RunFlags runFlags = new RunFlags();

  @Option(
      names = "--node-setting",
      paramLabel = "KEY=VALUE",
      description = "A setting of the local nodes. Repeatable.")
  private Map<String, String> nodeSettings = new LinkedHashMap<>();

  @Option(
      names = "--node-jvm-option",
      paramLabel = "OPTION",
      description = "Passed to the local nodes. Repeatable.")
  private List<String> nodeJvmOptions = new ArrayList<>();

  @Option(
      names = "--gateway-setting",
      paramLabel = "KEY=VALUE",
      description = "A setting of the local gateways. Repeatable.")
  private Map<String, String> gatewaySettings = new LinkedHashMap<>();

  @Option(
      names = "--gateway-jvm-option",
      paramLabel = "OPTION",
      description = "Passed to the local gateways. Repeatable.")
  private List<String> gatewayJvmOptions = new ArrayList<>();

  @Option(
      names = "--bootstrap",
      paramLabel = "HOST:PORT[,...]",
      description = "Drives a new topic of this running cluster. Default: starts a local cluster.")
  private @Nullable String bootstrap;

  @Option(
      names = "--topic",
      paramLabel = "NAME",
      description = "The topic to create with --bootstrap. Default: bench-<start time>.")
  private @Nullable String topic;

  @Option(
      names = "--ca-file",
      paramLabel = "FILE",
      defaultValue = "${env:CHAINLOG_CA_FILE}",
      description = "The cluster's ca.crt, with --bootstrap. Turns on TLS.")
  private @Nullable Path caFile;

  @Option(
      names = "--credential-file",
      paramLabel = "FILE",
      defaultValue = "${env:CHAINLOG_CREDENTIAL_FILE}",
      description = "A credential for admin, read and append as bench-*, with --bootstrap.")
  private @Nullable Path credentialFile;

  @Option(
      names = "--shard-index",
      paramLabel = "I",
      description = "This load machine's shard, from 0.")
  private int shardIndex;

  @Option(
      names = "--shard-count",
      paramLabel = "N",
      description = "The number of load machines. Default: 1.")
  private int shardCount = 1;

  @Option(
      names = "--start-time",
      paramLabel = "SECONDS",
      description = "When the first phase starts, in seconds since 1970. The same for all shards.")
  private @Nullable Long startTimeS;

  @Option(
      names = "--result",
      paramLabel = "FILE",
      description = "Where to write this shard's result for 'bench merge'.")
  private @Nullable Path resultFile;

  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (workloadFile == null) {
      throw new IllegalArgumentException("--workload is required");
    }
    var shard = new Shard(shardIndex, shardCount);
    checkFlags();
    String workloadJson = WorkloadParser.readWorkloadJson(workloadFile, seed);
    var commandLine = Objects.requireNonNull(spec).commandLine();
    ShardResult result =
        runFlags.runShard(
            workloadJson,
            createSystem(),
            shard,
            startTimeS == null ? null : startTimeS * 1000,
            commandLine.getErr(),
            this::saveUncheckedResult);
    if (resultFile != null) {
      ReportFiles.writeJsonLine(resultFile, result);
    }
    if (shardCount == 1) {
      reportFlags.publishReport(List.of(result), commandLine.getOut());
    } else {
      ReportFlags.checkPassed(result.violations(), result.errors());
      commandLine
          .getErr()
          .printf("shard %d found no violation; 'bench merge' completes the check%n", shardIndex);
    }
    return 0;
  }

  private void saveUncheckedResult(ShardResult result) {
    if (resultFile != null && ReportFiles.isReplaceable(resultFile)) {
      ReportFiles.writeJsonLine(resultFile, result);
    }
    reportFlags.saveUncheckedReport(result);
  }

  private void checkFlags() {
    if (shardCount > 1 && (bootstrap == null || startTimeS == null || resultFile == null)) {
      throw new IllegalArgumentException(
          "--shard-count " + shardCount + " needs --bootstrap, --start-time and --result");
    }
    if (shardCount > 1 && reportFlags.hasReportFile()) {
      throw new IllegalArgumentException(
          "a shard writes only --result; pass --report to 'bench merge'");
    }
    if (startTimeS != null
        && Math.abs(startTimeS - (double) Instant.now().getEpochSecond())
            > MAX_START_DELAY.toSeconds()) {
      throw new IllegalArgumentException(
          "--start-time is " + startTimeS + "; expected seconds since 1970, within a day of now");
    }
    if (bootstrap == null && topic != null) {
      throw new IllegalArgumentException("--topic needs --bootstrap");
    }
    if (bootstrap != null && !(nodeSettings.isEmpty() && nodeJvmOptions.isEmpty())) {
      throw new IllegalArgumentException(
          "--node-setting and --node-jvm-option conflict with --bootstrap");
    }
    if (bootstrap != null && !(gatewaySettings.isEmpty() && gatewayJvmOptions.isEmpty())) {
      throw new IllegalArgumentException(
          "--gateway-setting and --gateway-jvm-option conflict with --bootstrap");
    }
    reportFlags.checkWritable();
    if (resultFile != null) {
      ReportFiles.checkWritable(resultFile);
    }
  }

  private ChainlogSystem createSystem() {
    if (bootstrap != null) {
      String defaultTopic =
          "bench-" + Objects.requireNonNullElse(startTimeS, System.currentTimeMillis());
      return ChainlogSystem.createRemote(
          bootstrap, Objects.requireNonNullElse(topic, defaultTopic), caFile, credentialFile);
    }
    return ChainlogSystem.createLocal(
        options -> {
          options.setBasePort(runFlags.getBasePort());
          nodeSettings.forEach(options::putNodeSetting);
          nodeJvmOptions.forEach(options::addNodeJvmOption);
          gatewaySettings.forEach(options::putGatewaySetting);
          gatewayJvmOptions.forEach(options::addGatewayJvmOption);
        });
  }
}
