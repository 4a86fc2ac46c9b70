package io.chainlog.client.core;

/**
 * Decides when a connection that owes a response is silent. After a third of the timeout without a
 * byte the session pings the node. The rest counts from that ping, so a pause of this process
 * closes nothing. While the node answers only pings, their interval doubles.
 */
final class SilenceDetector {
  private static final int MAX_TIMEOUT_DOUBLINGS = 4;

  private static final int MAX_PROBE_DELAY_DOUBLINGS = 3;

  /** The upload time of a byte at 16 kbit/s. */
  private static final long SLOWEST_NANOS_PER_BYTE = 500_000;

  private static final int MIN_UPLOAD_BYTES = 8 << 10;

  private final CoreContext context;
  private final SessionPool pool;
  private final RoundTripEstimator roundTrips;
  private final QueueingEstimator queueing;

  /** Up to an eighth of the timeout, so that clients do not all reconnect at once. */
  private final long jitterNanos;

  /** Silences since the last response to a request; a slow link needs a longer timeout. */
  private int silenceCount;

  /** Probes since the last response to a request. */
  private int probeCount;

  private long lastReceiveNanos;

  /** The time of the last received bytes, or of a later request that found none outstanding. */
  private long silenceStartNanos;

  /** The size of the largest append since no response was outstanding. */
  private int largestAppendBytes;

  private boolean isPingPending;
  private long pingNanos;
  private int owedPongCount;
  private long pongWaitStartNanos;
  private boolean isProbed;
  private boolean isProbeExtended;
  private long probeStartNanos;
  private long probeDeadlineNanos;

  SilenceDetector(SessionPool pool, RoundTripEstimator roundTrips, QueueingEstimator queueing) {
    this.context = pool.getContext();
    this.pool = pool;
    this.roundTrips = roundTrips;
    this.queueing = queueing;
    jitterNanos = context.random.nextLong(context.options.getSilenceTimeoutNanos() / 8);
  }

  boolean isProbed() {
    return isProbed;
  }

  long getSilenceNanos(long nowNanos) {
    return nowNanos - silenceStartNanos;
  }

  boolean hasReceivedWithin(long maxAgeNanos, long nowNanos) {
    return nowNanos - lastReceiveNanos < maxAgeNanos;
  }

  long getTimeoutNanos(long nowNanos) {
    long roundTripNanos =
        Math.max(roundTrips.getTimeoutNanos(), context.roundTrips.getTimeoutNanos());
    long timeoutNanos = context.options.getSilenceTimeoutNanos() + 3 * roundTripNanos;
    return (timeoutNanos << Math.min(silenceCount, MAX_TIMEOUT_DOUBLINGS))
        + jitterNanos
        + queueing.getExpectedWaitNanos(nowNanos);
  }

  /** Records a request that found no response outstanding. */
  void startWait(long nowNanos) {
    silenceStartNanos = nowNanos;
    largestAppendBytes = 0;
    probeCount = 0;
    isProbed = false;
  }

  void recordAppend(int byteCount) {
    largestAppendBytes = Math.max(largestAppendBytes, byteCount);
  }

  boolean isUploadPossible(long waitedNanos) {
    return largestAppendBytes >= MIN_UPLOAD_BYTES
        && waitedNanos < largestAppendBytes * SLOWEST_NANOS_PER_BYTE;
  }

  void recordReceivedBytes(long nowNanos) {
    lastReceiveNanos = nowNanos;
    silenceStartNanos = nowNanos;
    isProbed = false;
    isPingPending = false;
  }

  boolean isPingPending() {
    return isPingPending;
  }

  /** Records a ping for an operation. Unlike a probe, it starts no timeout. */
  void recordPing(long nowNanos) {
    pingNanos = isPingPending ? pingNanos : nowNanos;
    isPingPending = true;
    if (owedPongCount++ == 0) {
      pongWaitStartNanos = nowNanos;
    }
  }

  /** Returns for how long nothing has arrived since {@link #recordPing}, or 0. */
  long getPingWaitNanos(long nowNanos) {
    return isPingPending ? nowNanos - pingNanos : 0;
  }

  /** Records the answer to a ping, or the loss of its connection. */
  void recordPong(long nowNanos) {
    owedPongCount--;
    pongWaitStartNanos = nowNanos;
  }

  /**
   * Returns whether this is the first silence, and no upload on the slowest link explains it. A
   * response does not end the silence of the other direction, which an old ping shows.
   */
  boolean allowsEarlyReplacement(long nowNanos) {
    long pongWaitNanos = owedPongCount > 0 ? nowNanos - pongWaitStartNanos : 0;
    long silenceNanos = getSilenceNanos(nowNanos);
    long lateNanos = RouteWatch.computeLateNanos(context.roundTrips);
    // A server that holds appends through a failover is silent too, but answers the probe.
    boolean isProbeLate = isProbed && nowNanos - probeStartNanos >= 2 * lateNanos;
    boolean isPingLost =
        pongWaitNanos >= getTimeoutNanos(nowNanos) / 3 && silenceNanos >= lateNanos;
    return (isProbeLate || isPingLost)
        && silenceCount == 0
        && Math.max(silenceNanos, pongWaitNanos) >= largestAppendBytes * SLOWEST_NANOS_PER_BYTE;
  }

  /** Records a response that had a handler. */
  void recordResponse() {
    silenceCount = 0;
    probeCount = 0;
  }

  /** An upload is restarted early only once, because its link may be slower than assumed. */
  void recordEarlyReplacement() {
    if (largestAppendBytes > 0) {
      recordTimeout();
    }
  }

  /** Records a connection or an accepted socket that stayed silent. */
  void recordTimeout() {
    silenceCount++;
    probeCount = 0;
  }

  /** Returns the time until {@link #startProbe} is due, which is 0 or less if it is now. */
  long getProbeDelayNanos(long nowNanos) {
    long delayNanos =
        (getTimeoutNanos(nowNanos) / 3) << Math.min(probeCount, MAX_PROBE_DELAY_DOUBLINGS);
    return Math.max(delayNanos, queueing.getExpectedWaitNanos(nowNanos))
        - getSilenceNanos(nowNanos);
  }

  void startProbe(boolean isSlowLink, long nowNanos) {
    long timeoutNanos = getTimeoutNanos(nowNanos);
    probeCount++;
    isProbed = true;
    isProbeExtended = false;
    probeStartNanos = nowNanos;
    probeDeadlineNanos = nowNanos + timeoutNanos - timeoutNanos / 3;
    if (silenceCount > 0 || isSlowLink) {
      probeDeadlineNanos += largestAppendBytes * SLOWEST_NANOS_PER_BYTE;
    }
  }

  /** Returns the time that the probe has left. At 0 or less, it counts the connection as silent. */
  long checkProbe(long nowNanos) {
    if (probeDeadlineNanos - nowNanos <= 0 && !isProbeExtended && pool.countProbedSessions() > 1) {
      // Several silent nodes indicate an outage of this client's network, which TCP survives.
      isProbeExtended = true;
      probeDeadlineNanos += getTimeoutNanos(nowNanos);
    }
    if (probeDeadlineNanos - nowNanos <= 0) {
      recordTimeout();
    }
    return probeDeadlineNanos - nowNanos;
  }
}
