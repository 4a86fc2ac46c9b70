package io.chainlog.replication.append;

import io.chainlog.protocol.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Limits a log's uncommitted bulk traffic to what the chain commits within a target latency, so
 * that bulk senders fill no disk or socket queue in front of other clients' appends.
 *
 * <p>The limit is the commit rate times the target. By Little's law it grows while commits take
 * less than the target, and settles where they take exactly that long. The target follows the
 * latency of the idle chain, so a commit that has waited for bulk traffic must not count as that.
 */
final class BulkWindow {
  static final long MIN_LIMIT_BYTES = 512 << 10;

  private static final long QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /** A loaded chain needs up to three syncs for a commit where an idle one needs one. */
  private static final int BASE_LATENCY_FACTOR = 3;

  /**
   * A probe with more bulk bytes measures their transfer. It covers Kafka's default batch limit.
   */
  private static final long MAX_BASE_PROBE_BYTES = 3 * MIN_LIMIT_BYTES;

  private static final long MAX_BASE_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long NO_PROBE = Long.MAX_VALUE;

  private long uncommittedBytes;

  /** Whether the last measured commit took more than half the target. */
  private boolean saturated;

  /** The bytes that a saturated chain has admitted in the present quarter of the target. */
  private long burstBytes;

  private boolean burstEndScheduled;

  /** The other uncommitted bytes at the last commit. They alone may exceed the target latency. */
  private long sparseBytes;

  /** Committed bytes, with an exponential decay whose time constant is the target latency. */
  private double recentBytes;

  private long lastCommitNanos;

  /** It is 0 until it is measured, which shrinks the window until that is possible. */
  private long baseLatencyNanos;

  private boolean isBaseProbe;
  private long probeEndOffset = NO_PROBE;
  private long probeStartNanos;

  BulkWindow(long nowNanos) {
    lastCommitNanos = nowNanos;
  }

  /** An append may exceed the limit by {@link #MIN_LIMIT_BYTES}, or by any size if it is alone. */
  boolean hasCapacity(int appendBytes) {
    long excessBytes = uncommittedBytes == 0 ? 0 : Math.max(0, appendBytes - MIN_LIMIT_BYTES);
    long limitBytes = Math.max(Math.max(MIN_LIMIT_BYTES, sparseBytes), (long) recentBytes);
    // After a burst of the whole window, the durable offset would queue behind all of it on the
    // link. It would then commit at once, and the link would be idle until the next burst.
    return uncommittedBytes + excessBytes < limitBytes && burstBytes < limitBytes / 2;
  }

  void addBytes(int byteCount) {
    uncommittedBytes += byteCount;
    burstBytes += saturated ? byteCount : 0;
  }

  /** Ends the present burst, if any, after its time, and then runs {@code capacityHandler}. */
  void scheduleBurstEnd(Scheduler scheduler, Runnable capacityHandler) {
    if (burstBytes > 0 && !burstEndScheduled) {
      burstEndScheduled = true;
      scheduler.schedule(
          getTargetNanos() / 4,
          () -> {
            endBurst();
            capacityHandler.run();
          });
    }
  }

  void endBurst() {
    burstBytes = 0;
    burstEndScheduled = false;
  }

  /** Another configuration may include a more distant member. */
  void resetBaseLatency() {
    saturated = false;
    burstBytes = 0;
    baseLatencyNanos = 0;
  }

  /** Takes all uncommitted bytes of the log, so that bulk traffic always gets half of the chain. */
  void recordTotal(long totalBytes) {
    sparseBytes = totalBytes - uncommittedBytes;
  }

  void recordSeal(long endOffset, int batchBytes, long nowNanos) {
    if (probeEndOffset == NO_PROBE) {
      isBaseProbe =
          uncommittedBytes - Math.min(batchBytes, MAX_BASE_PROBE_BYTES) <= MIN_LIMIT_BYTES;
      probeEndOffset = endOffset;
      probeStartNanos = nowNanos;
    }
  }

  /** Returns the time from the seal to the commit of the timed batch, or 0 if it is pending. */
  long recordCommit(long commitOffset, long bulkBytes, long nowNanos) {
    long latencyNanos = 0;
    if (commitOffset >= probeEndOffset) {
      latencyNanos = nowNanos - probeStartNanos;
      probeEndOffset = NO_PROBE;
      if (baseLatencyNanos > 0 || isBaseProbe) {
        long limitNanos = baseLatencyNanos > 0 ? baseLatencyNanos : MAX_BASE_LATENCY_NANOS;
        baseLatencyNanos = Math.clamp(latencyNanos, 1, limitNanos);
      }
      saturated = latencyNanos > getTargetNanos() / 2;
    }

    recentBytes =
        recentBytes * StrictMath.exp((double) (lastCommitNanos - nowNanos) / getTargetNanos())
            + bulkBytes;
    lastCommitNanos = nowNanos;
    uncommittedBytes -= bulkBytes;
    return latencyNanos;
  }

  private long getTargetNanos() {
    return QUEUE_DELAY_NANOS + BASE_LATENCY_FACTOR * baseLatencyNanos;
  }
}
