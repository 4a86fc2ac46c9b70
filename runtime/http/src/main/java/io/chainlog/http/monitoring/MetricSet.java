package io.chainlog.http.monitoring;

import io.chainlog.transport.metrics.EventCounts;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * The values of one scrape. Names get the prefix {@code chainlog_}; labels are name-value pairs.
 */
public final class MetricSet {
  private static final String PREFIX = "chainlog_";

  private final Map<String, GaugeSnapshot.Builder> gauges = new LinkedHashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new LinkedHashMap<>();
  private final Map<String, HistogramSnapshot.Builder> histograms = new LinkedHashMap<>();

  public void addGauge(String name, String help, Number value, String... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeDataPointSnapshot.builder()
                .labels(Labels.of(labels))
                .value(value.doubleValue())
                .build());
  }

  /** Adds a gauge that is 1 or 0. */
  public void addFlag(String name, String help, boolean value, String... labels) {
    addGauge(name, help, value ? 1 : 0, labels);
  }

  /** The exposed name ends in {@code _total}. */
  public void addCounter(String name, String help, Number value, String... labels) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(Labels.of(labels))
                .value(value.doubleValue())
                .build());
  }

  /** Adds a counter with one series for each kind, whose lower-case name is the label's value. */
  public void addCounters(String name, String help, String label, EventCounts<?> counts) {
    counts.visitCounts(
        (kind, count) ->
            addCounter(name, help, count, label, kind.name().toLowerCase(Locale.ROOT)));
  }

  /** {@code counts} are not cumulative, and the last of {@code upperBounds} is infinite. */
  public void addHistogram(
      String name, String help, double[] upperBounds, long[] counts, double sum, String... labels) {
    histograms
        .computeIfAbsent(name, _ -> HistogramSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(ClassicHistogramBuckets.of(upperBounds, counts))
                .labels(Labels.of(labels))
                .sum(sum)
                .build());
  }

  void addSnapshotsTo(MetricSnapshots.Builder snapshots) {
    histograms.values().forEach(histogram -> snapshots.metricSnapshot(histogram.build()));
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    counters.values().forEach(counter -> snapshots.metricSnapshot(counter.build()));
  }
}
