package io.chainlog.replication.health;

import java.util.concurrent.TimeUnit;

/**
 * The large frames that one peer sends or receives. On a slow link such a frame delays probes and
 * commits for seconds, and a new epoch would only start its transfer again. Times are on the
 * running clock of {@link LocalDelays}.
 */
final class LargeFrames {
  /** A slower frame is no sign of life, because one faulty link could stop its chains for ever. */
  private static final long MIN_BYTES_PER_SECOND = 256 << 10;

  /** Progress counts for this long. It grows with the frame's age, to cost fast links little. */
  private static final long MIN_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long MAX_GRACE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A faster frame explains no stall of a chain. */
  private static final long SLOW_FRAME_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long NEVER = -1;

  private long blockedEndNanos;
  private long nextNoticeNanos;
  private long slowFrameNanos = NEVER;

  static boolean hasMinimumRate(int byteCount, long elapsedNanos) {
    return elapsedNanos <= TimeUnit.SECONDS.toNanos(byteCount) / MIN_BYTES_PER_SECOND;
  }

  static boolean isSlow(long elapsedNanos) {
    return elapsedNanos >= SLOW_FRAME_NANOS;
  }

  /** {@code blocksProbes} tells whether the frame is between this node and the peer. */
  void recordProgress(boolean blocksProbes, long elapsedNanos, long nowNanos) {
    if (blocksProbes) {
      blockedEndNanos = nowNanos + Math.min(MIN_GRACE_NANOS + elapsedNanos, MAX_GRACE_NANOS);
    }
    if (isSlow(elapsedNanos)) {
      slowFrameNanos = nowNanos;
    }
  }

  /** Returns whether a notice is due, and then counts it as sent. */
  boolean claimNotice(long nowNanos) {
    if (nowNanos < nextNoticeNanos) {
      return false;
    }
    nextNoticeNanos = nowNanos + (blockedEndNanos - nowNanos) / 4;
    return true;
  }

  /** Returns the time until which probes may wait behind a frame, and not for the peer. */
  long getBlockedEndNanos() {
    return blockedEndNanos;
  }

  long measureTimeSinceSlowFrameNanos(long nowNanos) {
    return slowFrameNanos == NEVER ? Long.MAX_VALUE : nowNanos - slowFrameNanos;
  }
}
