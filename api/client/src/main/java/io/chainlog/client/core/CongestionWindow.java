package io.chainlog.client.core;

/**
 * Limits the bytes that one stream has in flight. One append is always allowed.
 *
 * <p>The window doubles in each round trip without queueing delay, and halves in each one with too
 * much. The backlog of a heavy sender therefore waits at that sender, where it delays nobody else
 * and is never resent. After a refusal the stream probes with one append, and doubles from there.
 *
 * <p>The initial windows of many streams can fill a head's queue for seconds. Such a delay also
 * halves the number of appends in flight, down to one efficient write.
 *
 * <p>A window that is lost is resent at once. If that is lost too, one append goes ahead, so
 * failovers and reconnections that make no progress cost one resend of the window in all.
 */
final class CongestionWindow {
  /** Holds what a busy device submits during a failover, so that it needs no second round trip. */
  private static final int INITIAL_BYTES = 128 << 10;

  /**
   * A link with a longer round trip may have little bandwidth, and starts with a quarter of that.
   */
  private static final long NEARBY_LINK_NANOS = 50_000_000;

  private static final int MAX_BYTES = 16 << 20;
  private static final int MAX_APPEND_COUNT = 16_384;

  /** Fewer appends in one write would raise the cost of each at the head. */
  private static final int MIN_APPEND_COUNT = 16;

  /** The limit falls at once only to this count, so that a single stall costs no round trip. */
  private static final int STALL_APPEND_COUNT = 128;

  /** Above a failover's delay, and far below the silence timeout. */
  private static final long OVERLOAD_DELAY_NANOS = 500_000_000;

  /** The most queueing that a stream accepts while a longer queue drains. */
  private static final long MAX_DRAIN_DELAY_NANOS = 2 * OVERLOAD_DELAY_NANOS;

  private static final long MIN_TARGET_DELAY_NANOS = 50_000_000;

  /**
   * The most that counts as commit time on a slow link, so that a standing queue is not taken for
   * the base.
   */
  private static final long MAX_COMMIT_NANOS = 150_000_000;

  private final RoundTripEstimator link;
  private long windowBytes;
  private long slowStartThresholdBytes = MAX_BYTES;
  private long baseDelayNanos = Long.MAX_VALUE;
  private long inFlightBytes;
  private int inFlightCount;
  private double limitCount = MAX_APPEND_COUNT;

  /** The most bytes in flight since there were none. An unused window does not grow. */
  private long peakBytes;

  private int peakCount;

  /** The longest queueing since it last was below {@link #OVERLOAD_DELAY_NANOS}. */
  private long peakQueueingNanos;

  /** Whether the window has not yet regained its initial size after a refusal. */
  private boolean isProbing;

  /** The times that the attempts in flight were lost since the last acknowledgement. */
  private int lossCount;

  CongestionWindow(RoundTripEstimator link) {
    this.link = link;
  }

  boolean isEmpty() {
    return inFlightCount == 0;
  }

  boolean hasGrown() {
    return windowBytes > INITIAL_BYTES;
  }

  boolean hasSpace(int byteCount) {
    return isEmpty()
        || (lossCount < 2
            && inFlightBytes + byteCount <= getLimitBytes()
            && inFlightCount < limitCount);
  }

  void addAttempt(int byteCount) {
    inFlightBytes += byteCount;
    peakBytes = Math.max(isEmpty() ? 0 : peakBytes, inFlightBytes);
    peakCount = Math.max(isEmpty() ? 0 : peakCount, inFlightCount + 1);
    inFlightCount++;
  }

  void removeAttempt(int byteCount) {
    inFlightBytes -= byteCount;
    inFlightCount--;
  }

  /**
   * Records the acknowledgement of an attempt that was just removed.
   *
   * @param minRoundTripNanos the least round trip to the head, with or without a commit
   */
  void recordAcknowledgement(int byteCount, long delayNanos, long minRoundTripNanos) {
    lossCount = 0;
    adjustLimitCount(delayNanos - minRoundTripNanos);
    long maxBaseNanos = link.isSlowLink() ? minRoundTripNanos + MAX_COMMIT_NANOS : delayNanos;
    baseDelayNanos =
        Math.max(minRoundTripNanos, Math.min(baseDelayNanos, Math.min(delayNanos, maxBaseNanos)));
    long queueingNanos = delayNanos - baseDelayNanos;
    long targetNanos = Math.max(MIN_TARGET_DELAY_NANOS, baseDelayNanos / 2);
    long limitBytes = Math.max(getLimitBytes(), byteCount);
    if (isProbing && !link.isSlowLink()) {
      // Delay must not keep this stream below the window that all other streams have anyway.
      windowBytes = limitBytes + byteCount;
    } else if (queueingNanos > targetNanos && windowBytes < limitBytes) {
      // The delay persists at the least window, so the chain itself may have become slower.
      baseDelayNanos += targetNanos / 64;
      windowBytes = 0;
    } else if (queueingNanos > targetNanos) {
      windowBytes -= byteCount / 2;
    } else if (peakBytes >= limitBytes / 2) {
      long increaseBytes =
          limitBytes < slowStartThresholdBytes && queueingNanos <= targetNanos / 2
              ? byteCount
              : byteCount / 8;
      windowBytes = Math.min(limitBytes + increaseBytes, MAX_BYTES);
    }
    isProbing &= windowBytes < getInitialBytes();
  }

  /** Records the first refusal of a round trip, whose attempt was just removed. */
  void recordRefusal() {
    if (!isProbing) {
      slowStartThresholdBytes = Math.max(getLimitBytes() / 2, getInitialBytes());
    }
    windowBytes = 0;
    isProbing = true;
  }

  /** Records that the attempts in flight will get no response. */
  void recordLoss() {
    lossCount++;
  }

  /** Starts again on a new connection, whose capacity is unknown. */
  void restartWindow() {
    windowBytes = 0;
    slowStartThresholdBytes = MAX_BYTES;
    baseDelayNanos = Long.MAX_VALUE;
    isProbing = false;
  }

  private void adjustLimitCount(long queueingNanos) {
    peakQueueingNanos =
        queueingNanos > OVERLOAD_DELAY_NANOS ? Math.max(peakQueueingNanos, queueingNanos) : 0;
    // A queue that has halved is draining, and a heavy sender's large writes drain it most cheaply.
    if (queueingNanos
        > Math.max(OVERLOAD_DELAY_NANOS, Math.min(peakQueueingNanos / 2, MAX_DRAIN_DELAY_NANOS))) {
      double usedCount = Math.min(limitCount, Math.max(peakCount, STALL_APPEND_COUNT));
      limitCount = Math.max(MIN_APPEND_COUNT, usedCount - 0.5);
    } else {
      // A queue that many light senders keep must not hold a heavy one at a small window.
      limitCount = Math.min(MAX_APPEND_COUNT, limitCount + 1);
    }
  }

  private long getLimitBytes() {
    return isProbing || link.isSlowLink() ? windowBytes : Math.max(windowBytes, getInitialBytes());
  }

  private int getInitialBytes() {
    return link.getMinNanos() <= NEARBY_LINK_NANOS ? INITIAL_BYTES : INITIAL_BYTES / 4;
  }
}
