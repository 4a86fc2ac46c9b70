package io.chainlog.replication.schedule;

import io.chainlog.protocol.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Stops one class of readers while a chain works off a backlog of appends. A token bucket bounds the
 * pause, so under a lasting overload the readers lose only a fixed fraction of the time.
 */
final class ReaderPause {
  /** A head repeats its notice of a backlog well within this time. */
  private static final long NOTICE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

  private static final int REFILL_DIVISOR = 5;

  private final Scheduler scheduler;
  private final long maxCreditNanos;
  private long creditNanos;
  private long refillNanos;
  private long endNanos;

  ReaderPause(Scheduler scheduler, long maxPauseNanos) {
    this.scheduler = scheduler;
    this.maxCreditNanos = maxPauseNanos;
    this.creditNanos = maxPauseNanos;
    this.refillNanos = scheduler.getMonotonicNanos();
    this.endNanos = refillNanos;
  }

  boolean isActive() {
    return endNanos - scheduler.getMonotonicNanos() > 0;
  }

  void extendPause() {
    long nowNanos = scheduler.getMonotonicNanos();
    creditNanos = Math.min(maxCreditNanos, creditNanos + (nowNanos - refillNanos) / REFILL_DIVISOR);
    refillNanos = nowNanos;
    long remainingNanos = Math.max(0, endNanos - nowNanos);
    long extensionNanos = Math.min(creditNanos, NOTICE_NANOS - remainingNanos);
    creditNanos -= extensionNanos;
    endNanos = nowNanos + remainingNanos + extensionNanos;
  }
}
