package io.chainlog.client.core;

import java.util.concurrent.TimeUnit;

/**
 * The time that requests to one node have recently spent in a queue. A wait that it explains is no
 * sign of a fault, and causes no report, ping, route search or new connection, each of which would
 * lengthen the queue. One prompt round trip resets it, so the end of an outage does not delay the
 * reaction to the next one.
 */
final class QueueingEstimator {
  /** Shorter delays are ordinary commits. */
  static final long MIN_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_QUEUEING_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A sample expires after this multiple of itself, because a longer queue drains more slowly. */
  private static final int VALIDITY_FACTOR = 16;

  private long queueingNanos;
  private long sampleNanos;

  /** Records a response that took {@code delayNanos}, of which the network explains the rest. */
  void recordResponse(long delayNanos, long networkNanos, long nowNanos) {
    long excessNanos = delayNanos - networkNanos;
    boolean isNewRoundTrip = queueingNanos == 0 || delayNanos <= nowNanos - sampleNanos;
    if (isNewRoundTrip || excessNanos > queueingNanos) {
      queueingNanos = excessNanos < MIN_QUEUEING_NANOS ? 0 : excessNanos;
      sampleNanos = nowNanos;
    }
  }

  /** Returns the wait that the queue explains, with a margin for its growth, or 0. */
  long getExpectedWaitNanos(long nowNanos) {
    long limitedNanos = Math.min(queueingNanos, MAX_QUEUEING_NANOS);
    return nowNanos - sampleNanos < VALIDITY_FACTOR * limitedNanos ? 2 * limitedNanos : 0;
  }

  /** Returns whether a response during this wait, or just before it, has taken half as long. */
  boolean isWaitQueued(long waitedNanos, long nowNanos) {
    return waitedNanos < 2 * queueingNanos && nowNanos - sampleNanos < waitedNanos + queueingNanos;
  }
}
