package io.chainlog.bench.report;

import io.chainlog.bench.check.DigestChecker;
import io.chainlog.bench.report.Latencies.Percentiles;
import io.chainlog.bench.workload.Fault;
import io.chainlog.bench.workload.Workload;
import io.chainlog.bench.workload.WorkloadParser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Merges the results of all shards of a run into its report. */
public final class ReportBuilder {
  private static final int MAX_RESOURCE_SAMPLES = 400;

  private final List<ShardResult> results;
  private final ShardResult first;
  private final Workload workload;
  private final Measurements total = new Measurements();

  private ReportBuilder(List<ShardResult> results) {
    this.results = results;
    this.first = results.getFirst();
    this.workload = WorkloadParser.parseWorkload(first.workloadJson());
    results.forEach(result -> total.addMeasurements(result.measurements()));
  }

  /**
   * Throws {@link IllegalArgumentException} unless there is one result for each shard of one run.
   */
  public static Report buildReport(List<ShardResult> results) {
    List<ShardResult> sorted =
        results.stream().sorted(Comparator.comparingInt(result -> result.shard().index())).toList();
    ShardResult first = sorted.getFirst();
    for (ShardResult result : sorted) {
      if (!result.workloadJson().equals(first.workloadJson())
          || !result.topic().equals(first.topic())
          || result.shard().count() != first.shard().count()) {
        throw new IllegalArgumentException(
            "shards %d and %d differ in their workload, topic or shard count"
                .formatted(first.shard().index(), result.shard().index()));
      }
    }
    List<Integer> indexes = sorted.stream().map(result -> result.shard().index()).toList();
    if (!indexes.equals(IntStream.range(0, first.shard().count()).boxed().toList())) {
      throw new IllegalArgumentException(
          "the results are from shards %s; expected one from each of 0 to %d"
              .formatted(indexes, first.shard().count() - 1));
    }
    return new ReportBuilder(sorted).createReport();
  }

  private Report createReport() {
    var violations = new ArrayList<>(collectItems(ShardResult::violations));
    violations.addAll(DigestChecker.compareDigests(collectItems(ShardResult::digests)));
    List<String> errors = collectItems(result -> labelMessages(result, result.errors()));
    int sampleStride = Math.max(1, Math.ceilDiv(first.resources().size(), MAX_RESOURCE_SAMPLES));
    return new Report(
        workload.name(),
        workload.seed(),
        first.system(),
        first.environment(),
        results.size(),
        errors.isEmpty(),
        violations,
        errors,
        collectItems(result -> labelMessages(result, result.warnings())),
        total.countUnacknowledged(),
        results.stream()
            .map(ShardResult::checked)
            .reduce(CheckedCounts.NONE, CheckedCounts::addCounts),
        createPhases(true),
        createPhases(false),
        first.faults().stream().map(this::createFault).toList(),
        total.seconds.entrySet().stream()
            .map(entry -> createSecond(entry.getKey(), entry.getValue()))
            .toList(),
        total.longWaits.selectWorstEpisodes(),
        first.events(),
        IntStream.range(0, first.resources().size())
            .filter(index -> index % sampleStride == 0)
            .mapToObj(first.resources()::get)
            .toList());
  }

  private List<Report.Phase> createPhases(boolean measured) {
    return IntStream.range(0, workload.phases().size())
        .filter(index -> workload.phases().get(index).measured() == measured)
        .mapToObj(this::createPhase)
        .toList();
  }

  private Report.Phase createPhase(int index) {
    Workload.Phase phase = workload.phases().get(index);
    Interval interval = total.getPhase(index);
    double durationS = phase.getDurationS();
    double acknowledgedPerS = interval.acknowledgedCount / durationS;
    List<ClusterEvent> events =
        first.events().stream().filter(event -> isInPhase(event.timeS(), phase)).toList();
    long rssMib =
        first.resources().stream()
            .filter(sample -> isInPhase(sample.timeS(), phase))
            .mapToLong(sample -> sample.node().rssMib())
            .max()
            .orElse(0);
    boolean local = rssMib > 0;
    double controllerCores = computeRate(phase, ResourceSample::controllerCpuS);
    double gatewayCores = computeRate(phase, ResourceSample::gatewayCpuS);
    double serverCores =
        controllerCores + gatewayCores + computeRate(phase, ResourceSample::nodeCpuS);
    Percentiles busiestLogAppendMs = total.getLogAppends(index, 0).getPercentiles();
    Map<Integer, Latencies> logAppends = total.logAppends.getOrDefault(index, Map.of());
    double[] logP99sMs =
        logAppends.values().stream()
            .mapToDouble(appends -> appends.getPercentiles().p99())
            .sorted()
            .toArray();
    double shortChainAppendCount =
        total.logAppendCounts.getOrDefault(index, Map.of()).entrySet().stream()
            .mapToDouble(
                log ->
                    log.getValue()
                        * ShortChainTime.computeFraction(
                            first.events(), log.getKey(), workload.cluster().chainLength(), phase))
            .sum();
    return new Report.Phase(
        phase.name(),
        roundFigure(interval.appends.getCount() / durationS),
        roundFigure(acknowledgedPerS),
        interval.unacknowledgedCount,
        interval.appends.getPercentiles(),
        interval.deliveries.getPercentiles(),
        interval.reads.getPercentiles(),
        logP99sMs[logP99sMs.length - 1],
        logP99sMs[logP99sMs.length / 2],
        busiestLogAppendMs,
        events.stream().mapToInt(ClusterEvent::unnecessaryRemovals).sum(),
        1 - shortChainAppendCount / Math.max(1, interval.appends.getCount()),
        local && acknowledgedPerS > 0 ? roundFigure(serverCores * 1e6 / acknowledgedPerS) : null,
        local ? rssMib : null,
        local ? roundFigure(controllerCores) : null,
        roundFigure(computeRate(phase, ResourceSample::controllerRequests)),
        events.size(),
        roundFigure(acknowledgedPerS * workload.payloadBytes().getMean() / 1e6),
        roundFigure(interval.replayedBytes / durationS / 1e6),
        interval.unansweredReadCount,
        interval.resendCount,
        interval.generatorDelays.getPercentiles(),
        roundFigure(computeRate(phase, ResourceSample::generatorCpuS)),
        gatewayCores > 0 && acknowledgedPerS > 0
            ? roundFigure(gatewayCores * 1e6 / acknowledgedPerS)
            : null);
  }

  private Report.Fault createFault(FaultOutcome outcome) {
    Fault fault = workload.faults().get(outcome.faultIndex());
    Interval interval = total.getFault(outcome.faultIndex());
    Percentiles affected = total.getAffectedAppends(outcome.faultIndex()).getPercentiles();
    return new Report.Fault(
        fault.action().getKey(),
        fault.formatTargets(),
        interval.appends.getPercentiles().max(),
        affected.p99(),
        interval.resendCount,
        outcome.fullLengthAfterMs(),
        outcome.fullyCopiedAfterMs(),
        outcome.copiedBytes(),
        roundFigure(outcome.firedNanos() / 1e9),
        outcome.processes(),
        affected.max(),
        total.getBusiestLogAppends(outcome.faultIndex()).getPercentiles().max(),
        findMaxMs(outcome, second -> second.deliveries),
        findMaxMs(outcome, second -> second.generatorDelays));
  }

  /** For latencies that are measured by second: covers each second that the interval touches. */
  private double findMaxMs(FaultOutcome outcome, Function<Interval, Latencies> getter) {
    return total.seconds.entrySet().stream()
        .filter(entry -> (entry.getKey() + 1) * 1e9 > (double) outcome.firedNanos())
        .filter(entry -> entry.getKey() < Math.rint(outcome.intervalEndNanos() / 1e9))
        .mapToDouble(entry -> getter.apply(entry.getValue()).getPercentiles().max())
        .max()
        .orElse(0);
  }

  private static Report.Second createSecond(int second, Interval interval) {
    Percentiles appends = interval.appends.getPercentiles();
    Percentiles deliveries = interval.deliveries.getPercentiles();
    return new Report.Second(
        second,
        interval.appends.getCount(),
        interval.acknowledgedCount,
        interval.unacknowledgedCount,
        appends.p50(),
        appends.p99(),
        appends.max(),
        deliveries.p99(),
        deliveries.max(),
        interval.generatorDelays.getPercentiles().max(),
        interval.resendCount);
  }

  /** Returns the growth per second of a total between the samples nearest to the phase's bounds. */
  private double computeRate(Workload.Phase phase, ToDoubleFunction<ResourceSample> counter) {
    if (first.resources().isEmpty()) {
      return 0;
    }
    ResourceSample start = findNearestSample(phase.startNanos());
    ResourceSample end = findNearestSample(phase.endNanos());
    double elapsedS = end.timeS() - start.timeS();
    return elapsedS > 0
        ? (counter.applyAsDouble(end) - counter.applyAsDouble(start)) / elapsedS
        : 0;
  }

  private ResourceSample findNearestSample(long timeNanos) {
    return Collections.min(
        first.resources(),
        Comparator.comparingDouble(sample -> Math.abs(sample.timeS() - timeNanos / 1e9)));
  }

  private <T> List<T> collectItems(Function<ShardResult, List<T>> getter) {
    return results.stream().flatMap(result -> getter.apply(result).stream()).toList();
  }

  private List<String> labelMessages(ShardResult result, List<String> messages) {
    String label = results.size() > 1 ? "shard " + result.shard().index() + ": " : "";
    return messages.stream().map(message -> label + message).toList();
  }

  private static boolean isInPhase(double timeS, Workload.Phase phase) {
    return timeS >= phase.startNanos() / 1e9 && timeS < phase.endNanos() / 1e9;
  }

  private static double roundFigure(double value) {
    return Math.round(value * 1000) / 1000.0;
  }
}
