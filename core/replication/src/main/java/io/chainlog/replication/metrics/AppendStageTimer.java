package io.chainlog.replication.metrics;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/** Follows every 16th offset of one head from its arrival through its seal, sync and commit. */
public final class AppendStageTimer {
  private static final int SAMPLE_INTERVAL = 16;

  /**
   * A sampled entry.
   *
   * @param entryCount the number of entries that it represents
   * @param startNanos when it entered its present stage
   */
  private record Sample(long offset, long entryCount, long startNanos) {}

  private final NodeLatencies latencies;
  private final LongSupplier clockNanos;
  private final ArrayDeque<Sample> unsealed = new ArrayDeque<>(0);
  private final ArrayDeque<Sample> unsynced = new ArrayDeque<>(0);
  private final ArrayDeque<Sample> uncommitted = new ArrayDeque<>(0);
  private long sampledEndOffset;

  public AppendStageTimer(NodeLatencies latencies, LongSupplier clockNanos, long firstOffset) {
    this.latencies = latencies;
    this.clockNanos = clockNanos;
    this.sampledEndOffset = firstOffset;
  }

  /** {@code endOffset} is exclusive. */
  public void recordAdmission(long endOffset, long arrivalNanos) {
    if (endOffset - sampledEndOffset >= SAMPLE_INTERVAL) {
      unsealed.add(new Sample(endOffset - 1, endOffset - sampledEndOffset, arrivalNanos));
      sampledEndOffset = endOffset;
    }
  }

  /** All three offsets are exclusive. */
  public void recordProgress(long sealedOffset, long durableOffset, long commitOffset) {
    while (hasSampleBelow(unsealed, sealedOffset)) {
      unsynced.add(finishStage(unsealed, latencies.sealStage()));
    }
    while (hasSampleBelow(unsynced, durableOffset)) {
      uncommitted.add(finishStage(unsynced, latencies.syncStage()));
    }
    while (hasSampleBelow(uncommitted, commitOffset)) {
      var _ = finishStage(uncommitted, latencies.commitStage());
    }
  }

  private static boolean hasSampleBelow(ArrayDeque<Sample> stage, long endOffset) {
    return !stage.isEmpty() && stage.element().offset() < endOffset;
  }

  private Sample finishStage(ArrayDeque<Sample> stage, LatencyHistogram histogram) {
    Sample sample = stage.remove();
    long nowNanos = clockNanos.getAsLong();
    histogram.recordDuration(nowNanos - sample.startNanos(), sample.entryCount());
    return new Sample(sample.offset(), sample.entryCount(), nowNanos);
  }
}
