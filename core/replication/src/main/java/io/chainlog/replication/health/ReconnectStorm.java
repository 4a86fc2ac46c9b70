package io.chainlog.replication.health;

import java.util.concurrent.TimeUnit;

/**
 * Notices that many of this node's clients reconnect at once. Their handshakes and backlogs would
 * delay any head, and a handover would make them move and resend. A failure of the head closes no
 * connection here.
 */
final class ReconnectStorm {
  private static final int MIN_CLOSE_COUNT = 200;

  /** A storm also needs one in this many connections to close, so that steady churn is none. */
  private static final int CONNECTIONS_PER_CLOSE = 10;

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(60);

  private long windowStartNanos;
  private int windowCloseCount;
  private int totalCloseCount;
  private long startNanos;
  private long endNanos;

  ReconnectStorm(long nowNanos) {
    windowStartNanos = nowNanos;
    startNanos = nowNanos;
    endNanos = nowNanos;
  }

  /** {@code totalOpenCount} counts all connections since the start, and may overflow. */
  void recordClose(int totalOpenCount, long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      windowCloseCount = 0;
    }
    int connectionCount = totalOpenCount - ++totalCloseCount;
    if (++windowCloseCount >= Math.max(MIN_CLOSE_COUNT, connectionCount / CONNECTIONS_PER_CLOSE)) {
      startNanos = isActive(nowNanos) ? startNanos : nowNanos;
      extendStorm(nowNanos);
    }
  }

  /** Many clients are late, so the backlog of a storm has not drained. */
  void recordLateClients(long nowNanos) {
    if (isActive(nowNanos)) {
      extendStorm(nowNanos);
    }
  }

  boolean isActive(long nowNanos) {
    return nowNanos - endNanos < 0;
  }

  /** Without the limit, late clients would keep a faulty head for good. */
  private void extendStorm(long nowNanos) {
    endNanos = startNanos + Math.min(nowNanos - startNanos + QUIET_NANOS, MAX_DURATION_NANOS);
  }
}
