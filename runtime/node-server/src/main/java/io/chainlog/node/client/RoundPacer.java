package io.chainlog.node.client;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a client loop next polls its sockets. A wake-up, a batch and a sync each cost more
 * than an append, so with many active connections the loop polls once per round. The rounds of all
 * loops start at the same instants, so that their appends share a batch. A nearly idle node is not
 * paced. See {@code journal/client-ingress.md}.
 */
final class RoundPacer {
  static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Fewer connections may each wait for an answer before they send, and a round would slow them.
   */
  private static final int MIN_NODE_CONNECTION_COUNT = 128;

  /**
   * Above this count in a window, appends form large batches by waiting for a sync, and rounds only
   * make the node's packets burstier.
   */
  private static final int MAX_NODE_REQUEST_COUNT = 1200;

  private final long maxIntervalNanos;
  private final int loopCount;
  private final boolean hasSyncs;
  private long windowStartNanos;
  private long intervalNanos;
  private int connectionCount;
  private long requestCount;

  /** Without {@code hasSyncs}, as in a gateway, only rounds form batches, at any rate. */
  RoundPacer(long maxIntervalNanos, int loopCount, boolean hasSyncs, long nowNanos) {
    this.hasSyncs = hasSyncs;
    this.maxIntervalNanos = maxIntervalNanos;
    this.loopCount = loopCount;
    this.windowStartNanos = nowNanos;
  }

  /** Takes the result of the same connection's previous call, which identifies its window. */
  long recordRequest(long previousWindowNanos) {

    requestCount++;
    connectionCount += previousWindowNanos == windowStartNanos ? 0 : 1;
    return windowStartNanos;
  }

  /** Returns the start of the round after the one at {@code pollNanos}, or that time if unpaced. */
  long computeNextPollNanos(long pollNanos) {
    long elapsedNanos = pollNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      long windowCount = elapsedNanos / WINDOW_NANOS;
      intervalNanos =
          (long) connectionCount * loopCount >= MIN_NODE_CONNECTION_COUNT * windowCount
                  && (!hasSyncs || requestCount * loopCount <= MAX_NODE_REQUEST_COUNT * windowCount)
              ? maxIntervalNanos
              : 0;
      windowStartNanos = pollNanos;
      connectionCount = 0;
      requestCount = 0;
    }
    return intervalNanos == 0
        ? pollNanos
        : pollNanos + intervalNanos - Math.floorMod(pollNanos, intervalNanos);
  }
}
