package io.chainlog.client.core;

import java.util.concurrent.TimeUnit;

/**
 * Postpones the connections that a client needs only for a failover. A slow reconnection shows that
 * many clients reconnect at once, and each optional handshake would delay one that an append needs.
 */
final class HandshakePacer {
  private static final long MIN_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * The queueing time approximates the work of all clients' required handshakes. Standby
   * connections are twice as many, so this spreads them over a twentieth of the capacity.
   */
  private static final int STANDBY_DELAY_FACTOR = 40;

  private static final long MAX_STANDBY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(40);
  private static final long MAX_WINDOW_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final CoreContext context;
  private boolean hasQueued;
  private long windowStartNanos;
  private long lastQueuedNanos;
  private long standbyWindowNanos;

  HandshakePacer(CoreContext context) {
    this.context = context;
  }

  void recordReconnection(long durationNanos, long nowNanos) {
    long queueingNanos =
        durationNanos - Handshake.ROUND_TRIP_COUNT * context.roundTrips.getMinNanos();
    if (queueingNanos >= MIN_QUEUEING_NANOS) {
      long windowNanos = Math.min(STANDBY_DELAY_FACTOR * queueingNanos, MAX_STANDBY_DELAY_NANOS);
      standbyWindowNanos =
          Math.max(windowNanos, hasQueued ? lastQueuedNanos + standbyWindowNanos - nowNanos : 0);
      lastQueuedNanos = nowNanos;
      windowStartNanos = nowNanos + Math.min(2 * queueingNanos, MAX_WINDOW_DELAY_NANOS);
      hasQueued = true;
    }
  }

  /**
   * Returns the time until a watch may open standby connections, which is 0 or less if it may now.
   *
   * @param windowFraction the watch's random position in the window, from 0 to 1
   */
  long getStandbyDelayNanos(double windowFraction, long nowNanos) {
    return hasQueued
        ? windowStartNanos + (long) (standbyWindowNanos * windowFraction) - nowNanos
        : 0;
  }
}
