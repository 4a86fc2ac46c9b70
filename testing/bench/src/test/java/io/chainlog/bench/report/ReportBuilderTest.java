package io.chainlog.bench.report;

import static io.chainlog.bench.report.ShardResults.MILLI;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.chainlog.bench.check.LogDigest;
import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.traffic.Shard;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ReportBuilderTest {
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
  void mergesTheLatenciesOfAnUncheckedShardIntoAnIncompleteReport() {
    var appends = new AppendHistory();
    appends.setResult(appends.addAppend(0, 0, 1100 * MILLI), 0, 1200 * MILLI);
    var digestOfShardOne = new LogDigest(0, 1, 1, 42);

    Report report =
        ReportBuilder.buildReport(
            List.of(
                ShardResults.createResult(
                    new Shard(0, 2), new AppendHistory(), List.of(), List.of(digestOfShardOne)),
                ShardResults.createResult(
                    new Shard(1, 2), appends, List.of(ShardResult.UNCHECKED_ERROR), List.of())));

    assertThat(report.completed()).isFalse();
    assertThat(report.violations()).isEmpty();
    assertThat(report.phases().getFirst().appendMs().max()).isCloseTo(100, withinPercentage(1));
    assertThat(Summary.formatSummary(report)).contains("shard 1: UNCHECKED", "FAILED");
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
    Path file = directory.resolve("result.json");
    ReportFiles.writeJson(
        file, ShardResults.createResult(new Shard(shardIndex, 2), appends, List.of(), List.of()));
    return ReportFiles.readJson(file, ShardResult.class);
  }
}
