package io.chainlog.cluster;

/**
 * What a member sees of its chain's service to clients.
 *
 * @param busy whether the log had a request or a batch of entries in the last second
 * @param stallMs from a head: how long it has waited in this epoch for a commit or a heartbeat
 *     round
 * @param diskStalled whether this member's own disk keeps it from syncing the log
 * @param headComplaint what this member, or the clients that wait at it, report about the head
 */
public record ChainActivity(
    boolean busy, int stallMs, boolean diskStalled, HeadComplaint headComplaint) {
  public static final ChainActivity IDLE = new ChainActivity(false, 0, false, HeadComplaint.NONE);
  public static final ChainActivity BUSY = new ChainActivity(true, 0, false, HeadComplaint.NONE);

  /** Why a head that works should hand over, in ascending order of urgency. */
  public enum HeadComplaint {
    NONE,
    /** It is much slower than the other peers, and no reconnect of the clients explains that. */
    SLOW,
    /** The chain commits promptly, yet many clients are late: they queue in front of the head. */
    OVERLOADED,
    /** Clients are late, and the head admits no append at all. */
    UNREACHABLE
  }

  /** Returns whether it reports a problem. */
  public boolean needsDecision() {
    return stallMs > 0 || headComplaint != HeadComplaint.NONE;
  }
}
