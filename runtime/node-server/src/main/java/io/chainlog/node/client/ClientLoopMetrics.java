package io.chainlog.node.client;

import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.node.runtime.LatencyMetrics;
import io.chainlog.replication.metrics.LatencyHistogram;
import java.util.concurrent.atomic.LongAdder;

/** The waits and the socket writes of all client loops of a process. Thread-safe. */
public final class ClientLoopMetrics {
  private final LatencyHistogram readStage = new LatencyHistogram();
  private final LatencyHistogram responseStage = new LatencyHistogram();
  private final LongAdder writeCount = new LongAdder();

  /** The first of {@code requestCount} requests was read {@code waitNanos} before its dispatch. */
  void recordDispatch(long waitNanos, int requestCount) {
    synchronized (readStage) {
      readStage.recordDuration(waitNanos, requestCount);
    }
  }

  /** The first of {@code responseCount} responses was created {@code waitNanos} ago. */
  void recordResponses(long waitNanos, int responseCount) {
    synchronized (responseStage) {
      responseStage.recordDuration(waitNanos, responseCount);
    }
  }

  void recordWrite() {
    writeCount.increment();
  }

  public void addMetrics(MetricSet metrics) {
    synchronized (readStage) {
      LatencyMetrics.addStage(metrics, "read", readStage);
    }
    synchronized (responseStage) {
      LatencyMetrics.addStage(metrics, "response", responseStage);
    }
    metrics.addCounter("node_client_writes", "Writes to client sockets.", writeCount.sum());
  }
}
