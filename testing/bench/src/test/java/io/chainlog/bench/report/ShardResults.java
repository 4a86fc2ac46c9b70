package io.chainlog.bench.report;

import io.chainlog.bench.check.LogDigest;
import io.chainlog.bench.history.AppendHistory;
import io.chainlog.bench.traffic.Shard;
import io.chainlog.bench.workload.WorkloadParser;
import java.util.List;
import java.util.Set;

/** Results of a run with 1 s of warm-up, 2 s of load and one fault. */
public final class ShardResults {
  private static final String WORKLOAD_JSON =
      """
      {"phases": [{"name": "warmup", "duration_s": 1, "appends_per_s": 1, "measured": false},
        {"name": "load", "duration_s": 2, "appends_per_s": 1}],
       "faults": [{"at_s": 2, "action": "kill", "target": "head:0"}]}
      """;
  static final long MILLI = 1_000_000;
  private static final List<FaultOutcome> FAULTS =
      List.of(
          new FaultOutcome(
              0, 2000 * MILLI, 3000 * MILLI, List.of("node-0"), Set.of(0), 80.0, null, 5));

  private ShardResults() {}

  public static ShardResult createResult(
      Shard shard, AppendHistory appends, List<String> errors, List<LogDigest> digests) {
    return new ShardResult(
        WORKLOAD_JSON,
        "system",
        "topic",
        "environment",
        shard,
        List.of(),
        errors,
        List.of(),
        digests,
        CheckedCounts.NONE,
        new AppendStatistics(WorkloadParser.parseWorkload(WORKLOAD_JSON), FAULTS)
            .measureAppends(appends),
        FAULTS,
        List.of(),
        List.of());
  }
}
