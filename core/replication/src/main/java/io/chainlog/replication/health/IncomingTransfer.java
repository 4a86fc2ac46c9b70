package io.chainlog.replication.health;

import io.chainlog.protocol.RecordBatch;
import java.util.concurrent.TimeUnit;

/**
 * Measures the link from one peer by the waits for the rest of a frame, because only then are bytes
 * known to be under way. Times are on the running clock of {@link LocalDelays}.
 */
final class IncomingTransfer {
  /** A backlog of smaller frames means that the link cannot carry ordinary load. */
  private static final int BULK_FRAME_BYTES = 32 << 10;

  /** A larger frame holds a large entry or group, which delays probes even on a fast link. */
  private static final int LARGE_FRAME_BYTES = 2 * RecordBatch.TARGET_BYTES;

  private static final long MIN_BYTES_PER_SECOND = 256 << 10;
  private static final int TLS_RECORD_BYTES = 16 << 10;

  private static final long MIN_GRACE_NANOS = FailureTimeouts.DEFAULT_MINIMUM_NANOS;
  private static final long LARGE_FRAME_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final long MAX_FIRST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long RATE_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long TOLERATED_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_BUSY_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** Outlasts the removal of one end of the link, and the next link's tolerance. */
  private static final long SLOW_RATE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A removed member must not get the same tolerance each time that it returns. */
  private final Probation overloadProbation = new Probation(PeerHistory.LOAD_POLICY);

  private int pendingFrameBytes;

  /** The larger of the frames that the last read continued and left incomplete. */
  private int frameBytes;

  private long lastReadNanos;

  /**
   * The time with an incomplete frame, less the time without one. It stays near 0 on fast links.
   */
  private long busyNanos;

  private long sampleBytes;
  private long sampleNanos;
  private long slowBytesPerSecond;
  private long slowRateEndNanos;
  private long nextNoticeNanos;
  private long nextBroadcastNanos;

  /** {@code nextPendingFrameBytes} is the size of the frame that is now incomplete, or 0. */
  void recordRead(int byteCount, int nextPendingFrameBytes, long nowNanos) {
    long waitNanos = nowNanos - lastReadNanos;
    if (pendingFrameBytes > 0) {
      // One long wait is a pause or a lost packet. Only a series of them is a slow link.
      busyNanos += Math.min(waitNanos, MAX_FIRST_WAIT_NANOS + 2 * busyNanos);
      sampleBytes += byteCount;
      sampleNanos += waitNanos;
    } else {
      busyNanos -= waitNanos;
    }
    busyNanos = Math.clamp(busyNanos, 0, MAX_BUSY_NANOS);
    if (busyNanos == 0) {
      sampleBytes = 0;
      sampleNanos = 0;
    } else if (sampleNanos > RATE_WINDOW_NANOS) {
      sampleBytes /= 2;
      sampleNanos /= 2;
    }
    frameBytes = Math.max(pendingFrameBytes, nextPendingFrameBytes);
    pendingFrameBytes = nextPendingFrameBytes;
    lastReadNanos = nowNanos;
    if (busyNanos >= LARGE_FRAME_GRACE_NANOS) {
      slowBytesPerSecond = getBytesPerSecond();
      slowRateEndNanos = nowNanos + SLOW_RATE_LIFETIME_NANOS;
    }
    if (busyNanos >= TOLERATED_NANOS && delaysProbes()) {
      overloadProbation.recordFault(nowNanos);
    }
  }

  /** Returns the rate of the last transfer that kept the link busy, or 0 if none did recently. */
  long getSlowBytesPerSecond(long nowNanos) {
    return nowNanos < slowRateEndNanos ? slowBytesPerSecond : 0;
  }

  /** Returns whether the transfer is slow or large enough to make probes late. */
  boolean delaysProbes() {
    return computeGraceNanos() >= MIN_GRACE_NANOS;
  }

  /** Returns for how long the last read counts as progress. A pause is detected that much later. */
  long computeGraceNanos() {
    return Math.clamp(
        Math.min(2 * busyNanos, TimeUnit.SECONDS.toNanos(LARGE_FRAME_BYTES) / getBytesPerSecond()),
        frameBytes > LARGE_FRAME_BYTES ? LARGE_FRAME_GRACE_NANOS : 0,
        MAX_GRACE_NANOS);
  }

  /**
   * Returns whether the progress excuses late probes. For ordinary batches that is limited, so that
   * the chains of a slow link remove one of its ends. A new epoch would only repeat a large one.
   */
  boolean isTolerated() {
    return getBytesPerSecond() >= MIN_BYTES_PER_SECOND
        && (frameBytes > LARGE_FRAME_BYTES
            || (frameBytes > BULK_FRAME_BYTES && !overloadProbation.isActive(lastReadNanos)));
  }

  /** Returns a positive upper bound, which allows for a TLS record that is not decrypted yet. */
  private long getBytesPerSecond() {
    return Math.ceilDiv((sampleBytes + TLS_RECORD_BYTES) * 1_000_000, sampleNanos / 1000 + 1);
  }

  /** Returns whether a notice to the source is due, and then counts it as sent. */
  boolean claimNotice(long nowNanos) {
    if (nowNanos < nextNoticeNanos) {
      return false;
    }
    nextNoticeNanos = nowNanos + computeGraceNanos() / 4;
    return true;
  }

  /** Returns whether a notice to all peers is due, and then counts it as sent. */
  boolean claimBroadcast(long nowNanos) {
    if (nowNanos < nextBroadcastNanos || 2 * busyNanos < MIN_GRACE_NANOS) {
      return false;
    }
    nextBroadcastNanos = nowNanos + Math.min(2 * busyNanos, MAX_GRACE_NANOS) / 4;
    return true;
  }
}
