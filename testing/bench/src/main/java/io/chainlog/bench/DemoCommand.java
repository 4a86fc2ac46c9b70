package io.chainlog.bench;

import io.chainlog.bench.chainlog.ChainlogSystem;
import io.chainlog.bench.report.ShardResult;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.launcher.CommandPlugin;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code chainlog demo}: the benchmark with a small built-in workload. */
@Command(
    name = "demo",
    description =
        "Starts a cluster, appends events, kills a head, shows the repair and checks the history.")
public final class DemoCommand implements CommandPlugin {
  private static final int GENERATOR_HEAP_MIB = 96;
  private static final String INTRODUCTION =
      """
      Starting 3 controllers and 4 nodes, each as its own process. 200 scanners append 1 KB parcel
      events to 4 logs, each synced on a chain of 3 nodes, and 3 readers follow every log. After 7 s
      the head of the busiest log is killed.""";

  private static final String WORKLOAD =
      """
      {
        "name": "demo",
        "cluster": {"nodes": 4, "controllers": 3, "logs": 4, "chain_length": 3},
        "clients": {"count": 200, "duplicate_fraction": 0.01},
        "log_skew": 0.5,
        "phases": [
          {"name": "warmup", "duration_s": 4, "appends_per_s": 2000, "measured": false},
          {"name": "steady", "duration_s": 3, "appends_per_s": 2000},
          {"name": "failover", "duration_s": 5, "appends_per_s": 2000}
        ],
        "faults": [{"at_s": 7, "action": "kill", "target": "head:hottest"}]
      }
      """;

  @Mixin private ReportFlags reportFlags = new ReportFlags();
  @Mixin private RunFlags runFlags = new RunFlags();
  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    reportFlags.checkWritable();
    var commandLine = Objects.requireNonNull(spec).commandLine();
    commandLine.getErr().println(INTRODUCTION);
    commandLine.getErr().flush();
    ChainlogSystem system =
        ChainlogSystem.createLocal(
            options -> options.setBasePort(runFlags.getBasePort()).setDevelopment(true));
    runFlags.setGeneratorHeap(GENERATOR_HEAP_MIB);
    ShardResult result =
        runFlags.runShard(
            WORKLOAD,
            system,
            Shard.WHOLE,
            null,
            commandLine.getErr(),
            reportFlags::saveUncheckedReport);
    reportFlags.publishReport(List.of(result), commandLine.getOut());
    return 0;
  }
}
