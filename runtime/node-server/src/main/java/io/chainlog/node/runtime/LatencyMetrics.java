package io.chainlog.node.runtime;

import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.replication.metrics.LatencyHistogram;

/** Exports a {@link LatencyHistogram}. */
public final class LatencyMetrics {
  private LatencyMetrics() {}

  public static void addHistogram(
      MetricSet metrics, String name, String help, LatencyHistogram histogram, String... labels) {
    metrics.addHistogram(
        name,
        help,
        LatencyHistogram.getBoundsSeconds(),
        histogram.copyCounts(),
        histogram.getSumSeconds(),
        labels);
  }

  public static void addStage(MetricSet metrics, String stage, LatencyHistogram histogram) {
    addHistogram(
        metrics,
        "node_append_stage_seconds",
        "Time that an append spends in one stage at its head.",
        histogram,
        "stage",
        stage);
  }
}
