package io.chainlog.bench.report;

import io.chainlog.bench.check.LogDigest;
import io.chainlog.bench.check.Violation;
import io.chainlog.bench.traffic.Shard;
import java.util.List;

/**
 * What one load machine contributes to a report. Its size does not depend on the number of appends.
 *
 * @param workloadJson the text of the workload file
 * @param errors why the run or its check is incomplete
 * @param events from shard 0 only, as are {@code resources}
 */
public record ShardResult(
    String workloadJson,
    String system,
    String topic,
    String environment,
    Shard shard,
    List<Violation> violations,
    List<String> errors,
    List<String> warnings,
    List<LogDigest> digests,
    CheckedCounts checked,
    Measurements measurements,
    List<FaultOutcome> faults,
    List<ClusterEvent> events,
    List<ResourceSample> resources) {
  /** Among the errors of a result that was saved before the history check ended. */
  public static final String UNCHECKED_ERROR =
      "UNCHECKED: these figures were saved before the read-back and the history check ended";
}
