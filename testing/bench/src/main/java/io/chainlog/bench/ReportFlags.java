package io.chainlog.bench;

import io.chainlog.bench.check.Violation;
import io.chainlog.bench.report.Report;
import io.chainlog.bench.report.ReportBuilder;
import io.chainlog.bench.report.ReportFiles;
import io.chainlog.bench.report.ShardResult;
import io.chainlog.bench.report.Summary;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that say where a report goes. */
public final class ReportFlags {
  @Option(
      names = "--report",
      paramLabel = "FILE",
      description = "Where to write the report as JSON.")
  private @Nullable Path reportFile;

  @Option(
      names = "--json",
      description = "Prints the report as one line of JSON instead of a summary.")
  private boolean json;

  /** Fails before a run, and not after it, if the report cannot be written. */
  public void checkWritable() {
    if (reportFile != null) {
      ReportFiles.checkWritable(reportFile);
    }
  }

  boolean hasReportFile() {
    return reportFile != null;
  }

  /** Writes the report of an unsharded run whose check has not ended. */
  public void saveUncheckedReport(ShardResult result) {
    if (reportFile != null && ReportFiles.isReplaceable(reportFile)) {
      ReportFiles.writeJson(reportFile, ReportBuilder.buildReport(List.of(result)));
    }
  }

  /** Writes and prints the report of {@code results}. Throws if the run failed. */
  public void publishReport(List<ShardResult> results, PrintWriter output) {
    Report report = ReportBuilder.buildReport(results);
    if (reportFile != null) {
      ReportFiles.writeJson(reportFile, report);
    }
    output.print(json ? ReportFiles.formatJsonLine(report) + "\n" : Summary.formatSummary(report));
    output.flush();
    checkPassed(report.violations(), report.errors());
  }

  static void checkPassed(List<Violation> violations, List<String> errors) {
    if (!violations.isEmpty()) {
      Violation first = violations.getFirst();
      throw new IllegalStateException(
          "the run violated %s: %s".formatted(first.promise(), first.summary()));
    }
    if (!errors.isEmpty()) {
      throw new IllegalStateException("the run is incomplete: " + errors.getFirst());
    }
  }
}
