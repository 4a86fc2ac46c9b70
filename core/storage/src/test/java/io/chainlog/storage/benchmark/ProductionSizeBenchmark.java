package io.chainlog.storage.benchmark;

import io.chainlog.platform.FileTrees;
import io.chainlog.protocol.RecordBatch;
import io.chainlog.storage.LogStore;
import io.chainlog.storage.StorageOptions;
import io.chainlog.storage.engine.ProductionStateWriter;
import io.chainlog.storage.io.DiskDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Measures the store alone, under {@link BenchmarkLoad}, with a percentage of the 8,000 data files
 * of a 2 TB log. It works in a new subdirectory of {@code directory}, which it deletes.
 *
 * <pre>directory percentage termCount hintCount phaseSeconds</pre>
 */
final class ProductionSizeBenchmark {

  private static final int ALLOCATED_FILE_COUNT = 8;
  private static final int COPY_BATCH_ENTRIES = 250;
  private static final int COPY_ENTRIES = 1_000_000;
  private static final int COPY_STREAM_COUNT = 4;

  private final BenchmarkNode node;
  private final LogStore log;
  private final long phaseNanos;

  private ProductionSizeBenchmark(BenchmarkNode node, int phaseSeconds) {
    this.node = node;
    this.log = node.store.openLog(ProductionStateWriter.LOG_ID);
    this.phaseNanos = TimeUnit.SECONDS.toNanos(phaseSeconds);
  }

  public static void main(String[] arguments) throws IOException {
    int[] values = Stream.of(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
    var shape =
        new ProductionStateWriter.Shape(values[0], values[1], values[2], ALLOCATED_FILE_COUNT);
    Path path = Files.createTempDirectory(Path.of(arguments[0]), "store-");
    try {
      long startNanos = System.nanoTime();
      try (var directory = DiskDirectory.openDirectory(path)) {
        ProductionStateWriter.writeStore(BenchmarkNode.NODE_ID, directory, shape);
      }
      long openNanos = System.nanoTime();
      try (var node = new BenchmarkNode(path, StorageOptions.DEFAULT)) {
        System.out.printf(
            "%d%%: written in %.1f s, writable in %.2f s%n",
            values[0],
            (double) (openNanos - startNanos) / 1e9,
            (double) (System.nanoTime() - openNanos) / 1e9);
        new ProductionSizeBenchmark(node, values[3]).runPhases();
      }
    } finally {
      FileTrees.deleteTree(path);
    }
  }

  private void runPhases() {
    long middleOffset = (log.getStartOffset() + log.getEndOffset()) / 2;
    runPhase(log, () -> {});
    printLatencies("steady", runPhase(log, () -> {}));
    printLatencies("retention", runPhase(log, this::applyRetention));
    measureCopy();
    printLatencies("trim", runPhase(log, () -> log.trimTo(middleOffset)));
    LogStore otherLog = node.store.openLog(ProductionStateWriter.LOG_ID + 1);
    otherLog.appendBatch(RecordBatch.createMarker(1, 0));
    printLatencies(
        "deletion", runPhase(otherLog, () -> node.store.deleteLog(ProductionStateWriter.LOG_ID)));
  }

  /** Makes the calls of a head under retention, and of a reader that searches a recent time. */
  private void applyRetention() {
    log.findSizeBoundary(log.getStoredBytes() - 1, _ -> {});
    log.findTimestamp(log.getLastTimestampMs(), _ -> {});
    log.trimTo(log.getStartOffset() + ProductionStateWriter.ENTRIES_PER_SEGMENT);
  }

  /** Appends to {@code target} for one phase, and runs {@code action} once a second. */
  private LatencySamples runPhase(LogStore target, Runnable action) {
    long startNanos = System.nanoTime();
    for (long delayNanos = 0; delayNanos < phaseNanos; delayNanos += TimeUnit.SECONDS.toNanos(1)) {
      node.schedule(delayNanos, action);
    }
    return BenchmarkLoad.runLoad(node, target, () -> System.nanoTime() - startNanos > phaseNanos);
  }

  /** Stores the last gigabyte of a copy, without pacing, until it is durable. */
  private void measureCopy() {
    long fromOffset = log.getEndOffset();
    log.skipTo(log.getEpochHistory(), fromOffset + COPY_ENTRIES);
    long startNanos = System.nanoTime();
    long streamEntries = COPY_ENTRIES / COPY_STREAM_COUNT;
    for (long offset = fromOffset; offset < fromOffset + COPY_ENTRIES; offset += streamEntries) {
      fillRange(offset, offset + streamEntries);
    }
    LatencySamples latencies = BenchmarkLoad.runLoad(node, log, log::hasDeduplicationState);
    printLatencies(
        "copy at %.0f MB/s".formatted(1e12 / (double) (System.nanoTime() - startNanos)), latencies);
  }

  private void fillRange(long fromOffset, long toOffset) {
    if (fromOffset < toOffset) {
      RecordBatch batch =
          ProductionStateWriter.createBatch(
              log.getEndPosition().epoch(), fromOffset, COPY_BATCH_ENTRIES, 1000);
      log.fillBatches(List.of(batch), () -> fillRange(batch.getEndOffset(), toOffset));
    }
  }

  private static void printLatencies(String phase, LatencySamples latencies) {
    System.out.println("  " + phase + ": " + latencies.formatPercentiles());
  }
}
