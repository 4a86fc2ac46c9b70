package io.chainlog.cli.data;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes of unfinished appends to what the link carries well within their timeout, which
 * counts from the submission. Not thread-safe.
 */
final class AppendWindow {
  private static final int MIN_BYTES = 16 << 10;
  private static final int MAX_BYTES = 32 << 20;

  private final long targetLatencyNanos;
  private long limitBytes = MIN_BYTES;
  private long pendingBytes;

  AppendWindow(Duration timeout) {
    targetLatencyNanos = TimeUnit.NANOSECONDS.convert(timeout) / 8;
  }

  boolean isFull() {
    return pendingBytes >= limitBytes;
  }

  boolean hasFreeQuarter() {
    return pendingBytes <= limitBytes / 4 * 3;
  }

  void addAppend(int byteCount) {
    pendingBytes += byteCount;
  }

  void removeAppend(int byteCount, long latencyNanos) {
    if (latencyNanos > targetLatencyNanos) {
      limitBytes = Math.max(MIN_BYTES, limitBytes - byteCount / 2);
    } else if (pendingBytes >= limitBytes / 4) {
      // A window that the input does not use says nothing about the link.
      limitBytes = Math.min(MAX_BYTES, limitBytes + byteCount);
    }
    pendingBytes -= byteCount;
  }
}
