package io.chainlog.replication.copy;

import io.chainlog.replication.Ticks;

/**
 * Applies the operator's copy limit to one replica. It counts bytes and not time, so a changed
 * limit also applies to the wait for bytes that were already copied. A limit of 0 means none.
 */
final class CopyLimiter {
  private long startNanos;

  /** The bytes that the limit must allow from {@code startNanos} on, before the next fetch. */
  private long pendingBytes;

  CopyLimiter(long nowNanos) {
    startNanos = nowNanos;
  }

  /** Returns the time until the next fetch may start, or a value of at most 0. */
  long computeWaitNanos(long limitBytesPerSecond, long nowNanos) {
    return limitBytesPerSecond == 0
        ? 0
        : (long) (pendingBytes * 1e9 / limitBytesPerSecond) - (nowNanos - startNanos);
  }

  /**
   * Returns the copy's rate in bytes a second. One fetch can use up many seconds of the limit, so a
   * rate that is measured over one second alternates between 0 and a multiple of the limit.
   */
  long estimateRate(long measuredBytesPerSecond, long limitBytesPerSecond, long nowNanos) {
    if (limitBytesPerSecond == 0) {
      return measuredBytesPerSecond;
    }
    return computeWaitNanos(limitBytesPerSecond, nowNanos) > 0
        ? limitBytesPerSecond
        : Math.min(measuredBytesPerSecond, limitBytesPerSecond);
  }

  void recordCopy(long byteCount, long limitBytesPerSecond, long nowNanos) {
    long waitNanos = computeWaitNanos(limitBytesPerSecond, nowNanos);
    // Unused time counts for up to one tick, so that the time of a fetch does not lower the rate.
    startNanos = nowNanos + Math.clamp(waitNanos, -Ticks.TICK_NANOS, 0);
    pendingBytes = byteCount + (long) (Math.max(0, waitNanos) / 1e9 * limitBytesPerSecond);
  }
}
