package io.chainlog.storage.benchmark;

import io.chainlog.storage.LogStore;
import io.chainlog.storage.engine.ProductionStateWriter;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;

/** Appends 6,000 entries of 1 KB a second in an open loop, and times each batch until its sync. */
final class BenchmarkLoad {
  private static final long INTERVAL_NANOS = 500_000;
  private static final int BATCH_ENTRIES = 3;

  private record PendingBatch(long endOffset, long intendedNanos) {}

  private final BenchmarkNode node;
  private final LogStore log;
  private final ArrayDeque<PendingBatch> pendingBatches = new ArrayDeque<>();
  private final LatencySamples latencies = new LatencySamples();
  private long nextNanos = System.nanoTime();

  private BenchmarkLoad(BenchmarkNode node, LogStore log) {
    this.node = node;
    this.log = log;
  }

  /** Appends until {@code isFinished}, and returns the latencies from the intended send times. */
  static LatencySamples runLoad(BenchmarkNode node, LogStore log, BooleanSupplier isFinished) {
    var load = new BenchmarkLoad(node, log);
    node.runUntil(
        () -> {
          load.commitBatches();
          load.appendBatches();
          return isFinished.getAsBoolean();
        });
    node.runUntil(
        () -> {
          load.commitBatches();
          return load.pendingBatches.isEmpty();
        });
    return load.latencies;
  }

  private void appendBatches() {
    while (System.nanoTime() - nextNanos >= 0) {
      log.appendBatch(
          ProductionStateWriter.createBatch(
              log.getEndPosition().epoch(), log.getEndOffset(), BATCH_ENTRIES, 1000));
      pendingBatches.add(new PendingBatch(log.getEndOffset(), nextNanos));
      nextNanos += INTERVAL_NANOS;
      node.schedule(nextNanos - System.nanoTime(), () -> {});
    }
  }

  private void commitBatches() {
    long durableOffset = log.getDurablePosition().offset();
    log.commitTo(durableOffset);
    while (!pendingBatches.isEmpty() && pendingBatches.element().endOffset <= durableOffset) {
      latencies.addSample(System.nanoTime() - pendingBatches.remove().intendedNanos);
    }
  }
}
