package io.chainlog.bench.report;

import io.chainlog.bench.check.Violation;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Prints the main figures of a report as text, with the verdict last. */
public final class Summary {
  private static final int MAX_FAULT_ROWS = 12;
  private static final int MAX_MESSAGES = 5;

  private final StringBuilder text = new StringBuilder();

  private Summary() {}

  public static String formatSummary(Report report) {
    var summary = new Summary();
    summary.addLine("%s on %s (%s)", report.name(), report.system(), report.environment());
    summary.addPhases(report.phases());
    summary.addFaults(report.faults());
    summary.addVerdict(report);
    return summary.text.toString();
  }

  private void addPhases(List<Report.Phase> phases) {
    String format = "%-10s %9s %8s %7s %23s %8s %8s %7s %6s %7s %8s";
    addLine(
        format,
        "phase",
        "offered/s",
        "acked/s",
        "unacked",
        "append p50/p99/max ms",
        "dlv p99",
        "read p99",
        "gen p99",
        "cpu us",
        "rss MiB",
        "removals");
    for (Report.Phase phase : phases) {
      addLine(
          format,
          phase.name(),
          Math.round(phase.offeredPerS()),
          Math.round(phase.acknowledgedPerS()),
          phase.unacknowledged(),
          String.join(
              " / ",
              formatFigure(phase.appendMs().p50()),
              formatFigure(phase.appendMs().p99()),
              formatFigure(phase.appendMs().max())),
          formatFigure(phase.deliveryMs().p99()),
          formatFigure(phase.readMs().p99()),
          formatFigure(phase.generatorDelayMs().p99()),
          formatFigure(phase.serverCpuUsPerAppend()),
          Objects.toString(phase.nodeRssMibMax(), "-"),
          phase.unnecessaryRemovals());
    }
    for (Report.Phase phase : phases) {
      if (phase.gatewayCpuUsPerAppend() != null) {
        addLine(
            "%s: the gateways use %s us of CPU for each append",
            phase.name(), formatFigure(phase.gatewayCpuUsPerAppend()));
      }
    }
  }

  private void addFaults(List<Report.Fault> faults) {
    if (faults.isEmpty()) {
      return;
    }
    List<Report.Fault> shown =
        faults.stream()
            .sorted(Comparator.comparingDouble(Report.Fault::appendMaxMs).reversed())
            .limit(MAX_FAULT_ROWS)
            .sorted(Comparator.comparingDouble(Report.Fault::firedAtS))
            .toList();
    String format = "%-34s %6s %10s %8s %7s %11s %9s %9s";
    addLine(
        format,
        shown.size() < faults.size() ? "fault (worst of " + faults.size() + ")" : "fault",
        "at s",
        "append max",
        "dlv max",
        "resends",
        "full length",
        "copied ms",
        "copied MB");
    for (Report.Fault fault : shown) {
      addLine(
          format,
          fault.action() + " " + fault.target(),
          formatFigure(fault.firedAtS()),
          formatFigure(fault.appendMaxMs()),
          formatFigure(fault.deliveryMaxMs()),
          fault.clientResends(),
          formatFigure(fault.fullLengthAfterMs()),
          formatFigure(fault.fullyCopiedAfterMs()),
          formatFigure(fault.copiedBytes() / 1e6));
    }
  }

  private void addVerdict(Report report) {
    report.warnings().stream().limit(MAX_MESSAGES).forEach(item -> addLine("warning: %s", item));
    report.errors().stream().limit(MAX_MESSAGES).forEach(item -> addLine("error: %s", item));
    for (Violation violation : report.violations()) {
      addLine(
          "violation of %s, %d times: %s: %s",
          violation.promise(),
          violation.count(),
          violation.summary(),
          violation.operations().getFirst());
    }
    CheckedCounts checked = report.checked();
    addLine(
        "checked %d appends, %d duplicates, %d deliveries, %d queries and %d entries read back",
        checked.appends(),
        checked.duplicates(),
        checked.deliveries(),
        checked.pointReads() + checked.latestOffsetAnswers(),
        checked.readBackEntries());
    addLine(
        "%s: %d violations, %d errors, %d unacknowledged",
        getVerdict(report),
        report.violations().size(),
        report.errors().size(),
        report.unacknowledged());
  }

  /** An unacknowledged append breaks no promise, so it does not fail the run. */
  private static String getVerdict(Report report) {
    if (!report.completed() || !report.violations().isEmpty()) {
      return "FAILED";
    }
    return report.unacknowledged() > 0 ? "DEGRADED" : "PASSED";
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private void addLine(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }

  private static String formatFigure(@Nullable Double value) {
    if (value == null) {
      return "-";
    }
    return String.format(Locale.ROOT, value < 10 ? "%.2f" : value < 100 ? "%.1f" : "%.0f", value);
  }
}
