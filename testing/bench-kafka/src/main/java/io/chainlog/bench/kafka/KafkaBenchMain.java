package io.chainlog.bench.kafka;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import io.chainlog.bench.ReportFlags;
import io.chainlog.bench.RunFlags;
import io.chainlog.bench.report.ShardResult;
import io.chainlog.bench.system.Failures;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.workload.WorkloadParser;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Runs a workload against Kafka, with the generator, checker and report of {@code chainlog bench}.
 */
@Command(
    name = "bench-kafka/run",
    description = "Runs a chainlog workload against a local Kafka cluster.",
    sortOptions = false)
public final class KafkaBenchMain implements Callable<Integer> {
  private static final int DEFAULT_BASE_PORT = 19_090;

  @Option(
      names = "--workload",
      paramLabel = "FILE",
      required = true,
      description = "The workload to run.")
  private Path workloadFile = Path.of("");

  @Mixin private ReportFlags reportFlags = new ReportFlags();

  @Option(names = "--flush", description = "Sets flush.messages=1, so that every replica syncs.")
  private boolean flush;

  @Option(
      names = "--short-timeouts",
      description = "Detects a failed broker after 1 s instead of 9 s.")
  private boolean shortTimeouts;

  @Option(
      names = "--broker-setting",
      paramLabel = "KEY=VALUE",
      description = "Overrides a setting. Repeatable.")
  private Map<String, String> brokerSettings = new LinkedHashMap<>();

  @Mixin private RunFlags runFlags = new RunFlags();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Prints this text.")
  boolean helpRequested;

  @Spec private @Nullable CommandSpec spec;

  public static void main(String[] arguments) {
    // The admin client warns about every attempt to reach a broker that is starting or killed.
    ((Logger) LoggerFactory.getLogger("org.apache.kafka")).setLevel(Level.ERROR);
    System.exit(
        new CommandLine(new KafkaBenchMain())
            .setExecutionExceptionHandler(
                (failure, commandLine, _) -> {
                  commandLine.getErr().println("bench-kafka: " + Failures.describeFailure(failure));
                  return 1;
                })
            .execute(arguments));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    reportFlags.checkWritable();
    CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
    JsonNode workload =
        JsonMapper.shared().readTree(WorkloadParser.readWorkloadJson(workloadFile, null));
    if (workload.get("clients") instanceof ObjectNode clients
        && clients.remove("duplicate_fraction") != null) {
      commandLine
          .getErr()
          .println("ignoring clients.duplicate_fraction: Kafka would store each duplicate");
    }
    var system =
        new KafkaSystem(
            flush,
            shortTimeouts,
            Objects.requireNonNullElse(runFlags.getBasePort(), DEFAULT_BASE_PORT),
            brokerSettings);
    ShardResult result =
        runFlags.runShard(
            workload.toString(),
            system,
            Shard.WHOLE,
            null,
            commandLine.getErr(),
            reportFlags::saveUncheckedReport);
    reportFlags.publishReport(List.of(result), commandLine.getOut());
    return 0;
  }
}
