package io.chainlog.bench.report;

import java.io.Serializable;
import java.util.Map;
import java.util.TreeMap;

/** The intervals of a run. Times count from the start of the first phase. Not thread-safe. */
public final class Measurements implements Serializable {
  private static final long serialVersionUID = 1;
  private static final long SECOND_NANOS = 1_000_000_000;

  /** The histograms of single logs in one phase that all shards' results may hold together. */
  private static final int MAX_LOG_HISTOGRAM_COUNT = 8192;

  /** By phase index. */
  public TreeMap<Integer, Interval> phases = new TreeMap<>();

  /** By second. */
  public TreeMap<Integer, Interval> seconds = new TreeMap<>();

  /** By fault index. {@link Interval#appends} covers all logs. */
  public TreeMap<Integer, Interval> faults = new TreeMap<>();

  /** By fault index, the appends to the logs whose chain held a target. */
  public TreeMap<Integer, Latencies> affectedAppends = new TreeMap<>();

  /** By fault index, those of {@link #affectedAppends} that went to log 0. */
  public TreeMap<Integer, Latencies> busiestLogAppends = new TreeMap<>();

  /** By phase index and log. After {@link #limitSize} it may hold only a sample of the logs. */
  public TreeMap<Integer, Map<Integer, Latencies>> logAppends = new TreeMap<>();

  /** By phase index and log, for all logs. */
  public TreeMap<Integer, Map<Integer, Long>> logAppendCounts = new TreeMap<>();

  public LongWaits longWaits = new LongWaits();

  public Interval getPhase(int phaseIndex) {
    return phases.computeIfAbsent(phaseIndex, _ -> new Interval());
  }

  public Interval getSecond(long timeNanos) {
    return seconds.computeIfAbsent((int) (timeNanos / SECOND_NANOS), _ -> new Interval());
  }

  public Interval getFault(int faultIndex) {
    return faults.computeIfAbsent(faultIndex, _ -> new Interval());
  }

  public Latencies getAffectedAppends(int faultIndex) {
    return affectedAppends.computeIfAbsent(faultIndex, _ -> Latencies.createHistogram());
  }

  public Latencies getBusiestLogAppends(int faultIndex) {
    return busiestLogAppends.computeIfAbsent(faultIndex, _ -> Latencies.createHistogram());
  }

  public Latencies getLogAppends(int phaseIndex, int log) {
    return logAppends
        .computeIfAbsent(phaseIndex, _ -> new TreeMap<>())
        .computeIfAbsent(log, _ -> Latencies.createHistogram());
  }

  void addLogAppendCount(int phaseIndex, int log, long appendCount) {
    logAppendCounts
        .computeIfAbsent(phaseIndex, _ -> new TreeMap<>())
        .merge(log, appendCount, Long::sum);
  }

  /**
   * Keeps the worst long waits, and the histograms of the same evenly spaced logs in each shard.
   */
  public void limitSize(int logCount, int shardCount) {
    int logStride = Math.ceilDiv(logCount * shardCount, MAX_LOG_HISTOGRAM_COUNT);
    logAppends.values().forEach(logs -> logs.keySet().removeIf(log -> log % logStride != 0));
    longWaits.retainWorstEpisodes();
  }

  public long countUnacknowledged() {
    return phases.values().stream().mapToLong(phase -> phase.unacknowledgedCount).sum();
  }

  public void addMeasurements(Measurements other) {
    longWaits.addWaits(other.longWaits);
    other.phases.forEach((index, interval) -> getPhase(index).addInterval(interval));
    other.seconds.forEach(
        (index, interval) -> getSecond(index * SECOND_NANOS).addInterval(interval));
    other.faults.forEach((index, interval) -> getFault(index).addInterval(interval));
    other.affectedAppends.forEach(
        (index, appends) -> getAffectedAppends(index).addSamples(appends));
    other.busiestLogAppends.forEach(
        (index, appends) -> getBusiestLogAppends(index).addSamples(appends));
    other.logAppends.forEach(
        (index, logs) ->
            logs.forEach((log, appends) -> getLogAppends(index, log).addSamples(appends)));
    other.logAppendCounts.forEach(
        (index, logs) -> logs.forEach((log, count) -> addLogAppendCount(index, log, count)));
  }
}
