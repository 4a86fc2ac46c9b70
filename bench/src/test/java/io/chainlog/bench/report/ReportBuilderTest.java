package io.chainlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.workload.WorkloadParser;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ReportBuilderTest {
  private static final String WORKLOAD_JSON =
      """
      {"phases": [{"name": "warmup", "duration_s": 1, "appends_per_s": 1, "measured": false},
        {"name": "load", "duration_s": 2, "appends_per_s": 1}],
       "faults": [{"at_s": 2, "action": "kill", "target": "head:0"}]}
      """;
  private static final long MILLI = 1_000_000;
  private static final List<FaultOutcome> FAULTS =
      List.of(
          new FaultOutcome(
              0, 2000 * MILLI, 3000 * MILLI, List.of("node-0"), Set.of(0), 80.0, null, 5));

  @TempDir private Path directory;

  @Test
  void mergesShardsAndKeepsUnacknowledgedAppendsInTheFigures() {
    var first = new AppendHistory();
    first.setResult(first.addAppend(0, 0, 500 * MILLI), 0, 501 * MILLI);
    first.setResult(first.addAppend(1, 0, 2100 * MILLI), 1, 2200 * MILLI);
    var second = new AppendHistory();
    second.addAppend(2, 1, 2500 * MILLI);
    second.closeHistory(7500 * MILLI);

    Report report =
        ReportBuilder.buildReport(List.of(createResult(1, second), createResult(0, first)));

    Report.Phase phase = report.phases().getFirst();
    assertThat(report.phases()).extracting(Report.Phase::name).containsExactly("load");
    assertThat(phase.offeredPerS()).isEqualTo(1);
    assertThat(phase.acknowledgedPerS()).isEqualTo(0.5);
    assertThat(phase.unacknowledged()).isEqualTo(1);
    assertThat(phase.appendMs().max()).isCloseTo(5000, withinPercentage(1));
    assertThat(phase.worstLogAppendP99Ms()).isCloseTo(5000, withinPercentage(1));
    assertThat(report.faults().getFirst().appendMaxMs()).isCloseTo(5000, withinPercentage(1));
    assertThat(report.faults().getFirst().affectedAppendP99Ms())
        .isCloseTo(100, withinPercentage(1));
    assertThat(report.faults().getFirst().busiestLogAppendMaxMs())
        .isCloseTo(100, withinPercentage(1));
    assertThat(report.timeline()).extracting(Report.Second::offered).containsExactly(1L, 2L);
    assertThat(Summary.formatSummary(report))
        .endsWith("DEGRADED: 0 violations, 0 errors, 1 unacknowledged\n");
  }

  @Test
  void writesEveryFieldOfTheContract() {
    var empty = new AppendHistory();
    Report report =
        ReportBuilder.buildReport(List.of(createResult(0, empty), createResult(1, empty)));
    JsonNode json = JsonMapper.shared().readTree(ReportFiles.formatJsonLine(report));

    assertThat(Summary.formatSummary(report)).contains("PASSED");
    assertThat(json.get("violations").isArray()).isTrue();
    assertThat(json.at("/phases/0").propertyNames())
        .contains(
            "name",
            "offered_per_s",
            "acknowledged_per_s",
            "unacknowledged",
            "append_ms",
            "delivery_ms",
            "read_ms",
            "worst_log_append_p99_ms",
            "unnecessary_removals",
            "server_cpu_us_per_append",
            "node_rss_mib_max",
            "controller_cpu_cores",
            "controller_requests_per_s",
            "reconfigurations");
    assertThat(json.at("/phases/0/append_ms").propertyNames())
        .containsExactly("p50", "p99", "p999", "max");
    assertThat(json.at("/faults/0").propertyNames())
        .contains(
            "action",
            "target",
            "append_max_ms",
            "affected_append_p99_ms",
            "client_resends",
            "full_length_after_ms",
            "fully_copied_after_ms",
            "copied_bytes");
  }

  @Test
  void refusesMissingOrRepeatedShards() {
    ShardResult result = createResult(1, new AppendHistory());

    assertThatThrownBy(() -> ReportBuilder.buildReport(List.of(result)))
        .hasMessageContaining("shards [1]");
    assertThatThrownBy(() -> ReportBuilder.buildReport(List.of(result, result)))
        .hasMessageContaining("shards [1, 1]");
  }

  /** Passes the result through its file, as a merge does. */
  private ShardResult createResult(int shardIndex, AppendHistory appends) {
    Measurements measurements =
        new AppendStatistics(WorkloadParser.parseWorkload(WORKLOAD_JSON), FAULTS)
            .measureAppends(appends);
    Path file = directory.resolve("result.json");
    ReportFiles.writeJson(
        file,
        new ShardResult(
            WORKLOAD_JSON,
            "system",
            "topic",
            "environment",
            new Shard(shardIndex, 2),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            CheckedCounts.NONE,
            measurements,
            FAULTS,
            List.of(),
            List.of()));
    return ReportFiles.readJson(file, ShardResult.class);
  }
}
