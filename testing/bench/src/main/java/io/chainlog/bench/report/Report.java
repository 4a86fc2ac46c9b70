package io.chainlog.bench.report;

import io.chainlog.bench.check.Violation;
import io.chainlog.bench.report.Latencies.Percentiles;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a run. {@code docs/benchmark.md} describes each field. */
public record Report(
    String name,
    long seed,
    String system,
    String environment,
    int shards,
    boolean completed,
    List<Violation> violations,
    List<String> errors,
    List<String> warnings,
    long unacknowledged,
    CheckedCounts checked,
    List<Phase> phases,
    List<Phase> unmeasuredPhases,
    List<Fault> faults,
    List<Second> timeline,
    List<LongWaits.Episode> longWaits,
    List<ClusterEvent> reconfigurations,
    List<ResourceSample> resources) {

  /** Figures of server processes are null when the run did not start the cluster. */
  public record Phase(
      String name,
      double offeredPerS,
      double acknowledgedPerS,
      long unacknowledged,
      Percentiles appendMs,
      Percentiles deliveryMs,
      Percentiles readMs,
      double worstLogAppendP99Ms,
      double medianLogAppendP99Ms,
      Percentiles busiestLogAppendMs,
      int unnecessaryRemovals,
      double fullLengthFraction,
      @Nullable Double serverCpuUsPerAppend,
      @Nullable Long nodeRssMibMax,
      @Nullable Double controllerCpuCores,
      double controllerRequestsPerS,
      int reconfigurations,
      double acknowledgedMbPerS,
      double replayedMbPerS,
      long unansweredReads,
      long clientResends,
      Percentiles generatorDelayMs,
      double generatorCpuCores,
      @Nullable Double gatewayCpuUsPerAppend) {}

  /** {@code target} lists several selectors with commas. */
  public record Fault(
      String action,
      String target,
      double appendMaxMs,
      double affectedAppendP99Ms,
      long clientResends,
      @Nullable Double fullLengthAfterMs,
      @Nullable Double fullyCopiedAfterMs,
      long copiedBytes,
      double firedAtS,
      List<String> processes,
      double affectedAppendMaxMs,
      double busiestLogAppendMaxMs,
      double deliveryMaxMs,
      double generatorDelayMaxMs) {}

  /** Latencies are those of the operations that were due in this second. */
  public record Second(
      int second,
      long offered,
      long acknowledged,
      long unacknowledged,
      double appendP50Ms,
      double appendP99Ms,
      double appendMaxMs,
      double deliveryP99Ms,
      double deliveryMaxMs,
      double generatorDelayMaxMs,
      long clientResends) {}
}
