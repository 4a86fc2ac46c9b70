package io.chainlog.bench;

import io.chainlog.bench.report.ShardResult;
import io.chainlog.bench.run.BenchRun;
import io.chainlog.bench.run.RunOptions;
import io.chainlog.bench.system.TargetSystem;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.workload.WorkloadParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that every command that runs a workload has. */
public final class RunFlags {
  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description =
          "Where the run creates its temporary directory, which holds the cluster's data. Default: ${DEFAULT-VALUE}.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The first port of the local cluster. Default: a free range.")
  private @Nullable Integer basePort;

  @Option(
      names = "--keep-logs",
      paramLabel = "DIR",
      description = "Copies the output of every process there.")
  private @Nullable Path logDirectory;

  @Option(
      names = "--generator-jvm-option",
      paramLabel = "OPTION",
      description = "Passed to the generator processes. Repeatable.")
  private List<String> generatorJvmOptions = new ArrayList<>();

  public @Nullable Integer getBasePort() {
    return basePort;
  }

  /** Replaces the generators' computed heap size. The user's options still override it. */
  void setGeneratorHeap(int heapMib) {
    generatorJvmOptions.addAll(
        0, List.of("-Xms" + heapMib + "m", "-XX:SoftMaxHeapSize=" + heapMib + "m"));
  }

  /** Runs one shard, with its progress on {@code progress}. */
  public ShardResult runShard(
      String workloadJson,
      TargetSystem system,
      Shard shard,
      @Nullable Long startTimeMs,
      PrintWriter progress,
      Consumer<ShardResult> onUncheckedResult)
      throws IOException, InterruptedException {
    return BenchRun.runShard(
        new RunOptions(
            workloadJson,
            WorkloadParser.parseWorkload(workloadJson),
            system,
            shard,
            startTimeMs,
            parentDirectory,
            logDirectory,
            generatorJvmOptions,
            message -> {
              progress.println(message);
              progress.flush();
            },
            onUncheckedResult));
  }
}
