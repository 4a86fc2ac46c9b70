package io.chainlog.replication.append;

import java.util.concurrent.TimeUnit;

/**
 * Limits a log's uncommitted bulk traffic to what the chain commits within a target latency, so
 * that bulk senders fill no disk or socket queue in front of other clients' appends.
 *
 * <p>The limit is the commit rate times the target. By Little's law it grows while commits take
 * less than the target, and settles where they take exactly that long.
 */
final class BulkWindow {
  static final long MIN_LIMIT_BYTES = 512 << 10;

  private static final long QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A loaded chain needs up to three syncs for a commit where an idle one needs one. */
  private static final int BASE_LATENCY_FACTOR = 3;

  private static final long MAX_BASE_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long NO_PROBE = Long.MAX_VALUE;

  private long uncommittedBytes;

  /** Committed bytes, with an exponential decay whose time constant is the target latency. */
  private double recentBytes;

  private long lastCommitNanos;
  private long baseLatencyNanos = MAX_BASE_LATENCY_NANOS;
  private long probeEndOffset = NO_PROBE;
  private long probeStartNanos;

  BulkWindow(long nowNanos) {
    lastCommitNanos = nowNanos;
  }

  boolean hasCapacity() {
    return uncommittedBytes < Math.max(MIN_LIMIT_BYTES, (long) recentBytes);
  }

  void addBytes(int byteCount) {
    uncommittedBytes += byteCount;
  }

  /** Another configuration may include a more distant member. */
  void resetBaseLatency() {
    baseLatencyNanos = MAX_BASE_LATENCY_NANOS;
  }

  void recordSeal(long endOffset, long nowNanos) {
    if (probeEndOffset == NO_PROBE) {
      probeEndOffset = endOffset;
      probeStartNanos = nowNanos;
    }
  }

  void recordCommit(long commitOffset, long bulkBytes, long nowNanos) {
    if (commitOffset >= probeEndOffset) {
      probeEndOffset = NO_PROBE;
      baseLatencyNanos = Math.min(baseLatencyNanos, nowNanos - probeStartNanos);
    }
    long targetNanos = QUEUE_DELAY_NANOS + BASE_LATENCY_FACTOR * baseLatencyNanos;
    recentBytes =
        recentBytes * StrictMath.exp((double) (lastCommitNanos - nowNanos) / targetNanos)
            + bulkBytes;
    lastCommitNanos = nowNanos;
    uncommittedBytes -= bulkBytes;
  }
}
