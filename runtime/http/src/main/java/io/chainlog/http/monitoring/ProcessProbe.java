package io.chainlog.http.monitoring;

import java.util.concurrent.CompletableFuture;

/** A node's or controller's own state. Each future completes only if its core thread runs. */
public interface ProcessProbe {
  /** Returns why the process is not ready for its work, or empty. */
  CompletableFuture<String> findWaitReason();

  /** Returns the name of the metric that tells whether {@code /ready} succeeds. */
  String getReadyMetricName();

  CompletableFuture<MetricSet> collectMetrics();
}
