package io.chainlog.storage.io;

import java.util.concurrent.TimeUnit;

/**
 * Decides how many zeros follow a direct write. The first write to a preallocated page changes
 * metadata, which at least doubles the time of its sync. Zeros after it turn the next writes into
 * overwrites, at the cost of writing each page twice. See {@code journal/storage-layout.md}.
 */
final class ZeroFillPolicy {

  /** Larger writes mean that the node is busy, and then bandwidth matters more than metadata. */
  private static final int MAX_WRITE_BYTES = 32 << 10;

  private static final int MIN_FILL_BYTES = 256 << 10;
  private static final int WRITES_PER_FILL = 12;

  /** Fills take at most a fifth of the writer's time, so a disk without spare bandwidth has few. */
  private static final int PAUSE_FACTOR = 4;

  /** Bounds the wear of the disk to 0.3 TB of zeros a day. */
  private static final long MAX_BYTES_PER_SECOND = 3_500_000;

  private long nextFillNanos;

  ZeroFillPolicy(long nowNanos) {
    this.nextFillNanos = nowNanos;
  }

  /** Returns the zeros to add to a write of {@code writeBytes} that reaches an unwritten page. */
  int computeFillBytes(long writeBytes, long nowNanos) {
    return writeBytes > MAX_WRITE_BYTES || nowNanos - nextFillNanos < 0
        ? 0
        : Math.max(MIN_FILL_BYTES, WRITES_PER_FILL * (int) writeBytes);
  }

  void recordFill(int fillBytes, long startNanos, long endNanos) {
    long ratePauseNanos = TimeUnit.SECONDS.toNanos(fillBytes) / MAX_BYTES_PER_SECOND;
    nextFillNanos = endNanos + Math.max(ratePauseNanos, PAUSE_FACTOR * (endNanos - startNanos));
  }
}
