package io.chainlog.replication.copy;

import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes that a node's copies have in flight, like a delay-based congestion window. Bytes
 * beyond those that fill the path only queue ahead of appends and heartbeats, and on a slow link
 * they would get the new member removed as silent.
 */
final class FetchWindow {
  private static final int MIN_FETCH_BYTES = 64 << 10;
  private static final int MIN_WINDOW_BYTES = 4 * MIN_FETCH_BYTES;

  /** Keeps every stage busy: two sources that read and send, the network, and the decoder. */
  private static final int FETCHES_PER_WINDOW = 6;

  private static final int MAX_WINDOW_BYTES = 6 << 20;
  private static final double STEP_FACTOR = 1.02;
  private static final double CONGESTION_FACTOR = 0.8;

  /** Below {@link #EXPIRY_NANOS}, so that a delayed fetch still counts as in flight. */
  private static final int MAX_DELAY_MS = 200;

  /** A fetch may take this long, in addition to twice the round trip. */
  private static final long TOLERATED_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** An older fetch no longer counts, so that an unreachable source does not block other copies. */
  private static final long EXPIRY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Of the fetches in flight, in ascending order. */
  private final ArrayDeque<Long> startTimes = new ArrayDeque<>();

  private double windowBytes = MIN_WINDOW_BYTES;

  /** Exceeds the requested size if batches are larger than that. */
  private double meanReplyBytes = BulkPacer.CHUNK_BYTES;

  /** Stands in for the round trip while the node exchanges no heartbeats. */
  private long minDurationNanos = Long.MAX_VALUE;

  private double roundTripNanos;
  private double minBytesPerSecond;

  int getFetchBytes() {
    return Math.clamp(
        (int) windowBytes / FETCHES_PER_WINDOW, MIN_FETCH_BYTES, BulkPacer.CHUNK_BYTES);
  }

  /** Returns the delay of each fetch at which the window still yields {@code bytesPerSecond}. */
  int computeMaxDelayMs(long bytesPerSecond) {
    return (int) Math.min(MAX_DELAY_MS, 1000L * MIN_WINDOW_BYTES / Math.max(1, bytesPerSecond));
  }

  void recordLinkCongestion() {
    windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes * CONGESTION_FACTOR);
  }

  boolean hasCapacity(long nowNanos) {
    while (!startTimes.isEmpty() && nowNanos - startTimes.element() > EXPIRY_NANOS) {
      startTimes.remove();
    }
    return startTimes.size() * meanReplyBytes < windowBytes;
  }

  void recordFetch(long startNanos) {
    startTimes.add(startNanos);
  }

  /** The window grows until it yields {@code minBytesPerSecond}, however long fetches take. */
  void setPathState(double roundTripNanos, double minBytesPerSecond) {
    this.roundTripNanos = roundTripNanos;
    this.minBytesPerSecond = minBytesPerSecond;
  }

  void recordReply(long startNanos, long nowNanos, long byteCount) {
    long durationNanos = nowNanos - startNanos;
    minDurationNanos = Math.min(minDurationNanos, durationNanos);
    double baseNanos = Math.max((double) minDurationNanos, roundTripNanos);
    if (durationNanos > 2 * baseNanos + TOLERATED_DELAY_NANOS
        && windowBytes * 1e9 > minBytesPerSecond * (double) durationNanos) {
      windowBytes = Math.max(MIN_WINDOW_BYTES, windowBytes / STEP_FACTOR);
    } else if (2 * startTimes.size() * meanReplyBytes >= windowBytes) {
      windowBytes = Math.min(MAX_WINDOW_BYTES, windowBytes * STEP_FACTOR);
    }
    startTimes.remove(startNanos);
    meanReplyBytes += ((double) byteCount - meanReplyBytes) / FETCHES_PER_WINDOW;
  }
}
