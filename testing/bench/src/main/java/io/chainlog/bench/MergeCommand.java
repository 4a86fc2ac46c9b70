package io.chainlog.bench;

import io.chainlog.bench.report.ReportFiles;
import io.chainlog.bench.report.ShardResult;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code chainlog bench merge}. */
@Command(name = "merge", description = "Checks and combines the results of all shards of one run.")
public final class MergeCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..*",
      paramLabel = "RESULT",
      description = "The --result file of each shard.")
  private List<Path> resultFiles = new ArrayList<>();

  @Mixin private ReportFlags reportFlags = new ReportFlags();

  @Spec private @Nullable CommandSpec spec;

  @Override
  public Integer call() {
    reportFlags.checkWritable();
    reportFlags.publishReport(
        resultFiles.stream().map(file -> ReportFiles.readJson(file, ShardResult.class)).toList(),
        Objects.requireNonNull(spec).commandLine().getOut());
    return 0;
  }
}
