package io.chainlog.replication.copy;

import java.util.concurrent.TimeUnit;

/** A token bucket for bulk transfers, whose rate changes in multiplicative steps. */
final class TransferRateLimiter {
  private static final double INITIAL_BYTES_PER_SECOND = 200e6;
  private static final double RATE_STEP_FACTOR = 1.06;

  /** Unused time counts up to this. Otherwise every burst would wait, and so raise the rate. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private double bytesPerSecond = INITIAL_BYTES_PER_SECOND;
  private long nextStartNanos;
  private boolean hasDelayedTransfer;

  TransferRateLimiter(long nowNanos) {
    nextStartNanos = nowNanos;
  }

  /** Returns the time until a waiting transfer may start, or a value of at most 0. */
  long requestStart(long nowNanos) {
    hasDelayedTransfer |= nextStartNanos - nowNanos > 0;
    return nextStartNanos - nowNanos;
  }

  void recordStart(long expectedBytes, long nowNanos) {
    long burstNanos = Math.max(BURST_NANOS, computeDurationNanos(BulkPacer.CHUNK_BYTES));
    nextStartNanos =
        nowNanos
            - Math.min(nowNanos - nextStartNanos, burstNanos)
            + computeDurationNanos(expectedBytes);
  }

  /** Charges the difference between a transfer's actual and expected size. */
  void addBytes(long byteCount) {
    nextStartNanos += computeDurationNanos(byteCount);
  }

  /** Above the initial rate, only a transfer that had to wait raises the rate. */
  void adjustRate(boolean congested, double minBytesPerSecond) {
    if (congested) {
      bytesPerSecond /= RATE_STEP_FACTOR;
    } else if (hasDelayedTransfer || bytesPerSecond < INITIAL_BYTES_PER_SECOND) {
      bytesPerSecond *= RATE_STEP_FACTOR;
    }
    bytesPerSecond = Math.max(minBytesPerSecond, bytesPerSecond);
    hasDelayedTransfer = false;
  }

  private long computeDurationNanos(long byteCount) {
    return (long) (byteCount * 1e9 / bytesPerSecond);
  }
}
