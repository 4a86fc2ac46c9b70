package io.chainlog.simulator.cluster;

import io.chainlog.simulator.runtime.EventLoop;

/**
 * A hypervisor's cap on the write bandwidth of a disk. It is a token bucket, so a disk below its
 * cap shows no delay at all. A write that finds too few tokens waits for whole refill intervals.
 */
public final class DiskThrottle {
  private final long bytesPerSecond;
  private final long burstBytes;
  private final long refillIntervalNanos;

  /** Negative while accepted writes wait. */
  private double tokenBytes;

  private long updateNanos;
  private long blockEndNanos;
  private long writtenBytes;

  public DiskThrottle(long bytesPerSecond, long burstBytes, long refillIntervalMs) {
    this.bytesPerSecond = bytesPerSecond;
    this.burstBytes = burstBytes;
    this.refillIntervalNanos = EventLoop.convertMillis(refillIntervalMs);
    tokenBytes = burstBytes;
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  /** Charges a write of {@code byteCount}, and returns its delay. */
  long reserveBytes(long byteCount, long nowNanos) {
    writtenBytes += byteCount;
    tokenBytes =
        Math.min((double) burstBytes, tokenBytes + (nowNanos - updateNanos) / 1e9 * bytesPerSecond)
            - byteCount;
    updateNanos = nowNanos;
    blockEndNanos = Math.max(blockEndNanos, nowNanos);
    long repaidNanos = nowNanos + (long) (-tokenBytes * 1e9 / bytesPerSecond);
    if (repaidNanos > blockEndNanos) {
      blockEndNanos +=
          Math.ceilDiv(repaidNanos - blockEndNanos, refillIntervalNanos) * refillIntervalNanos;
    }
    return blockEndNanos - nowNanos;
  }
}
