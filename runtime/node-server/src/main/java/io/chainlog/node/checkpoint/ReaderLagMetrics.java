package io.chainlog.node.checkpoint;

import io.chainlog.client.ChainlogClient;
import io.chainlog.client.checkpoint.CheckpointLagScanner;
import io.chainlog.client.checkpoint.CheckpointLagScanner.Reader;
import io.chainlog.http.monitoring.MetricSet;
import io.chainlog.protocol.TopicNames;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The lag of the readers whose checkpoints are in logs that this node heads. A scrape reports the
 * last scan and starts the next, so it never waits for another node.
 */
public final class ReaderLagMetrics {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderLagMetrics.class);
  private static final int MAX_SERIES_COUNT = 1000;

  /** At 256 bytes for each checkpoint, a scan takes up to 1/64 of the heap. */
  private static final long MAX_CHECKPOINT_COUNT = Runtime.getRuntime().maxMemory() / 64 / 256;

  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Limits scans to a mean of 2,000 entries a second. */
  private static final long INTERVAL_NANOS_PER_ENTRY = 500_000;

  private record Scan(
      List<Integer> logIndexes, List<Map.Entry<Reader, Long>> lags, boolean isComplete) {}

  private final Supplier<ChainlogClient> clientSupplier;
  private CompletableFuture<Void> runningScan = CompletableFuture.completedFuture(null);
  private volatile Scan lastScan = new Scan(List.of(), List.of(), true);
  private volatile long nextScanNanos = System.nanoTime();

  public ReaderLagMetrics(Supplier<ChainlogClient> clientSupplier) {
    this.clientSupplier = clientSupplier;
  }

  /** Runs on the core thread. {@code logIndexes} are the checkpoint logs that the node heads. */
  public void addMetrics(MetricSet metrics, List<Integer> logIndexes) {
    if (logIndexes.isEmpty()) {
      lastScan = new Scan(logIndexes, List.of(), true);
      return;
    }
    Scan scan = lastScan;
    if (scan.logIndexes().equals(logIndexes)) {
      metrics.addFlag(
          "reader_lag_complete",
          "Whether the last scan covered every checkpoint.",
          scan.isComplete());
      for (Map.Entry<Reader, Long> lag : scan.lags()) {
        metrics.addGauge(
            "reader_lag_entries",
            "Entries after a reader's checkpoints.",
            lag.getValue(),
            "reader",
            lag.getKey().name(),
            "topic",
            lag.getKey().topic());
      }
    }
    if (runningScan.isDone() && System.nanoTime() - nextScanNanos >= 0) {
      runningScan =
          CompletableFuture.runAsync(
              () -> lastScan = scanLogs(logIndexes),
              task -> Thread.ofPlatform().name("reader-lag").daemon().start(task));
    }
  }

  private Scan scanLogs(List<Integer> logIndexes) {
    var scanner = new CheckpointLagScanner(clientSupplier.get(), MAX_CHECKPOINT_COUNT);
    try {
      scanner.scanLogs(TopicNames.CHECKPOINTS, logIndexes);
      List<Map.Entry<Reader, Long>> largestLags =
          scanner.computeLags().entrySet().stream()
              .sorted(Map.Entry.<Reader, Long>comparingByValue().reversed())
              .limit(MAX_SERIES_COUNT)
              .map(Map.Entry::copyOf)
              .toList();
      return new Scan(logIndexes, largestLags, scanner.isComplete());
    } catch (RuntimeException exception) {
      LOGGER.warn("Cannot compute the lag of readers: {}", exception.getMessage());
      return new Scan(logIndexes, List.of(), false);
    } finally {
      nextScanNanos =
          System.nanoTime()
              + MIN_INTERVAL_NANOS
              + scanner.getReadEntryCount() * INTERVAL_NANOS_PER_ENTRY;
    }
  }
}
