package io.chainlog.replication.health;

import io.chainlog.protocol.RecordBatch;
import java.util.concurrent.TimeUnit;

/**
 * Measures the link from one peer by the waits for the rest of a frame, because only then are bytes
 * known to be under way. Times are on the running clock of {@link LocalDelays}.
 */
final class IncomingTransfer {
  /** A larger frame holds a large entry or group, and may fill a queue before it is measured. */
  private static final int LARGE_FRAME_BYTES = 2 * RecordBatch.TARGET_BYTES;

  /** The bytes of a larger read have waited for this node, and not for the link. */
  private static final int BACKLOGGED_READ_BYTES = 128 << 10;

  private static final long LARGE_FRAME_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long MAX_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long MAX_FIRST_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  static final long SATURATED_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Outlasts the removal of one end of the link, and the saturation of the next link. */
  private static final long SLOW_RATE_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);

  private int pendingFrameBytes;
  private long lastReadNanos;

  /**
   * The time with an incomplete frame, less the time without one. It stays near 0 on fast links.
   */
  private long busyNanos;

  /** The bytes and the largest frame since {@code busyNanos} was 0. */
  private long busyBytes;

  private int maxFrameBytes;
  private long sampleBytes;
  private long sampleNanos;
  private long slowBytesPerSecond;
  private long slowRateEndNanos;
  private long nextNoticeNanos;

  /** {@code nextPendingFrameBytes} is the size of the frame that is now incomplete, or 0. */
  void recordRead(int byteCount, int nextPendingFrameBytes, long nowNanos) {
    long waitNanos = nowNanos - lastReadNanos;
    if (pendingFrameBytes > 0 && byteCount < BACKLOGGED_READ_BYTES) {
      // One long wait is a pause or a lost packet. Only a series of them is a slow link.
      busyNanos += Math.min(waitNanos, MAX_FIRST_WAIT_NANOS + 2 * busyNanos);
      busyBytes += byteCount;
      sampleBytes += byteCount;
      sampleNanos += waitNanos;
    } else {
      busyNanos -= waitNanos;
    }
    busyNanos = Math.clamp(busyNanos, 0, SATURATED_NANOS);
    if (busyNanos == 0) {
      busyBytes = 0;
      maxFrameBytes = 0;
      sampleBytes = 0;
      sampleNanos = 0;
    } else if (sampleNanos > TimeUnit.SECONDS.toNanos(1)) {
      sampleBytes /= 2;
      sampleNanos /= 2;
    }
    pendingFrameBytes = nextPendingFrameBytes;
    maxFrameBytes = Math.max(maxFrameBytes, pendingFrameBytes);
    lastReadNanos = nowNanos;
    if (busyNanos >= LARGE_FRAME_GRACE_NANOS) {
      slowBytesPerSecond = getBytesPerSecond();
      slowRateEndNanos = nowNanos + SLOW_RATE_LIFETIME_NANOS;
    }
  }

  /** Returns the rate of the last transfer that kept the link busy, or 0 if none did recently. */
  long getSlowBytesPerSecond(long nowNanos) {
    return nowNanos < slowRateEndNanos ? slowBytesPerSecond : 0;
  }

  /**
   * Returns whether the link is in use, and has been busy for 3 s longer than idle. One large frame
   * does not count, because a new epoch would only send it again.
   */
  boolean isSaturated(long nowNanos) {
    return busyNanos >= SATURATED_NANOS - MAX_GRACE_NANOS
        && busyBytes > maxFrameBytes + BACKLOGGED_READ_BYTES
        && nowNanos - lastReadNanos < MAX_GRACE_NANOS;
  }

  /**
   * Returns for how long the transfer may delay other packets, if a notice of that is due, and else
   * 0. A pause is detected that much later.
   */
  long claimNotice(long nowNanos) {
    long graceNanos =
        Math.clamp(
            Math.min(
                2 * busyNanos, TimeUnit.SECONDS.toNanos(LARGE_FRAME_BYTES) / getBytesPerSecond()),
            pendingFrameBytes > LARGE_FRAME_BYTES ? LARGE_FRAME_GRACE_NANOS : 0,
            MAX_GRACE_NANOS);
    if (graceNanos < FailureTimeouts.DEFAULT_MINIMUM_NANOS || nowNanos < nextNoticeNanos) {
      return 0;
    }
    nextNoticeNanos = nowNanos + graceNanos / 4;
    return graceNanos;
  }

  private long getBytesPerSecond() {
    return Math.ceilDiv((sampleBytes + 1) * 1_000_000, sampleNanos / 1000 + 1);
  }
}
