package io.chainlog.replication.health;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether a head's own work explains its late clients. Another head would have the same
 * work, and their resent appends as well.
 */
final class HeadBacklog {
  /** Clients stay late after a backlog for as long as it has lasted, up to this time. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A backlog that commits nothing for this long is a fault. */
  private static final long MAX_STALL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final ClientQueueMonitor queues;
  private final TimeBalance backlogTime;
  private boolean hasNewAppend;
  private int connectionCount;
  private long commitOffset;
  private long sampledEndOffset;
  private long sampleNanos;

  /** The least that the present and the previous timed commit can have taken. */
  private long commitWaitNanos;

  private long previousCommitWaitNanos;
  private long lastInputNanos;
  private long lastEmptyNanos;
  private long stallStartNanos;
  private int slowRetryCount;
  private long retryEvidenceEndNanos;

  HeadBacklog(ClientQueueMonitor queues, long nowNanos) {
    this.queues = queues;
    this.sampleNanos = nowNanos;
    this.lastEmptyNanos = nowNanos;
    this.stallStartNanos = nowNanos;
    this.retryEvidenceEndNanos = nowNanos;
    this.lastInputNanos = nowNanos - LIFETIME_NANOS;
    this.backlogTime = new TimeBalance(LIFETIME_NANOS, nowNanos);
  }

  void recordAppend() {
    hasNewAppend = true;
  }

  /**
   * Returns whether slow retries were the head's last answers. Followers see none of those, so they
   * take it for unreachable until a commit, or until the reports of those clients expire.
   */
  boolean servesOnlyRetries(long nowNanos) {
    return nowNanos - retryEvidenceEndNanos < 0;
  }

  /** Returns whether appends wait in the head or for its chain, or lately did most of the time. */
  boolean updateBacklog(ChainMonitor.Sample sample, long nowNanos) {
    if (hasNewAppend || connectionCount != queues.getConnectionCount()) {
      hasNewAppend = false;
      connectionCount = queues.getConnectionCount();
      lastInputNanos = nowNanos;
    }
    if (sample.commitOffset() >= sampledEndOffset) {
      sampledEndOffset = sample.endOffset();
      sampleNanos = nowNanos;
      previousCommitWaitNanos = commitWaitNanos;
    }
    commitWaitNanos = nowNanos - sampleNanos;
    if (!sample.hasHeldAppends()) {
      lastEmptyNanos = nowNanos;
    }
    // Slow threads explain nothing in a head that receives nothing.
    boolean isWaiting =
        (queues.hasBacklog(nowNanos) && nowNanos - lastInputNanos < LIFETIME_NANOS)
            || nowNanos - lastEmptyNanos >= 2 * ClientQueueMonitor.BACKLOG_NANOS
            || Math.max(commitWaitNanos, previousCommitWaitNanos) >= LateClients.LATE_NANOS;
    backlogTime.recordSample(isWaiting, nowNanos);
    if (commitOffset != sample.commitOffset()) {
      retryEvidenceEndNanos = nowNanos;
    } else if (sample.slowRetryCount() > slowRetryCount) {
      retryEvidenceEndNanos = nowNanos + LateClients.MAX_EVIDENCE_NANOS;
    }
    slowRetryCount = sample.slowRetryCount();
    boolean hasBacklog = isWaiting || backlogTime.getNanos() > 0;
    if (!hasBacklog || commitOffset != sample.commitOffset()) {
      commitOffset = sample.commitOffset();
      stallStartNanos = nowNanos;
    }
    return hasBacklog && nowNanos - stallStartNanos < MAX_STALL_NANOS;
  }
}
