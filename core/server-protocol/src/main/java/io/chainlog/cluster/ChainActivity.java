package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;

/**
 * What a member sees of its chain's service to clients.
 *
 * @param busy whether the log had a request or a batch of entries in the last second
 * @param stallMs from a head: how long it has waited in this epoch for a commit or a heartbeat
 *     round
 * @param diskStalled whether this member's own disk keeps it from syncing the log
 * @param headFaultReport what this member, or the clients that wait at it, report about the head
 * @param waitMs from a head: the delay of its client queues plus the age of its oldest uncommitted
 *     append, which includes the wait for admission
 */
public record ChainActivity(
    boolean busy,
    int stallMs,
    boolean diskStalled,
    HeadFaultReport headFaultReport,
    @SinceVersion(ClusterVersion.RELEASE_1_3) int waitMs) {
  public static final ChainActivity IDLE = new ChainActivity(false, 0, false, HeadFaultReport.NONE);
  public static final ChainActivity BUSY = new ChainActivity(true, 0, false, HeadFaultReport.NONE);

  /** Why the clients of a running head are late. */
  public enum HeadFaultReport {
    NONE,
    /** Only nodes of 1.1.0 send it, and it has no effect. */
    SLOW,
    /**
     * From a follower: many clients are late, although the chain commits promptly. From the head:
     * its own work explains late clients, so it must keep its role.
     */
    OVERLOADED,
    /** Clients are late, and the head admits no append at all. */
    UNREACHABLE
  }

  public ChainActivity(
      boolean busy, int stallMs, boolean diskStalled, HeadFaultReport headFaultReport) {
    this(busy, stallMs, diskStalled, headFaultReport, /* waitMs= */ 0);
  }

  public ChainActivity withWaitMs(int nextWaitMs) {
    return new ChainActivity(busy, stallMs, diskStalled, headFaultReport, nextWaitMs);
  }

  /** Returns whether it reports a problem. */
  public boolean needsDecision() {
    return stallMs > 0 || headFaultReport != HeadFaultReport.NONE;
  }
}
