package io.chainlog.cluster;

import io.chainlog.cluster.wire.SinceVersion;

/**
 * A node's evidence against one peer, for all the logs that they share. It is withdrawn by
 * omission. Nodes keep the history behind it, so a new controller leader has it with the next poll.
 *
 * @param severity how far the present delay is past the reporter's timeout
 * @param reason what the present delay consists of; meaningless if {@code severity} is {@code NONE}
 * @param meanDelayMs the mean delay of the last seconds
 * @param recentSeverity the highest severity, up to {@code STALLED}, whose probation has not ended
 * @param headBackoffActive whether the reporter recently took over from the suspect as head,
 *     because it was slow or its clients were late
 * @param transferBytesPerSecond the rate of the last transfer from the suspect that delayed probes,
 *     or 0 if none did recently
 */
public record Suspicion(
    NodeIdentity suspect,
    Severity severity,
    Reason reason,
    int delayMs,
    Severity recentSeverity,
    Slowness slowness,
    boolean headBackoffActive,
    int meanDelayMs,
    long transferBytesPerSecond) {

  /**
   * The controller compares a delay with the cost of a change, so its growth is reported in steps.
   */
  private static final int STEPS_PER_DOUBLING = 6;

  /**
   * In ascending order. The more a reconfiguration costs, the higher the severity that it needs.
   */
  public enum Severity {
    NONE,
    /** Justifies a swap with a standby. */
    LATE,
    /** Justifies a shorter chain, or another head. */
    STALLED,
    /** Justifies any change, also on the evidence of one reporter and in an idle log. */
    FAILED;

    public boolean isAtLeast(Severity other) {
      return compareTo(other) >= 0;
    }
  }

  /** The kind of evidence. */
  public enum Reason {
    /** The connection was closed or refused, and nothing has arrived since. */
    DISCONNECTED,
    /** An answer is overdue, and none has arrived since. */
    SILENT,
    /** Its sync is taking long, while the reporter's syncs complete. */
    DISK_STALLED,
    /** Its batches arrive, but the link has been their bottleneck for seconds. */
    @SinceVersion(ClusterVersion.RELEASE_1_2)
    SATURATED
  }

  /** Whether the suspect is usually or repeatedly much slower than the reporter's other peers. */
  public enum Slowness {
    NONE,
    /** It was {@code LASTING}, and the probation has not ended. */
    EARLIER,
    /** Justifies a swap with a standby, or a handover. */
    PRESENT,
    /** Justifies a copy of the log to a spare. */
    LASTING;

    public boolean isAtLeast(Slowness other) {
      return compareTo(other) >= 0;
    }
  }

  /** Returns the suspicion of a peer without a history. One that has failed has a delay of 1 s. */
  public static Suspicion createSuspicion(NodeIdentity suspect, Severity severity, Reason reason) {
    Severity recentSeverity = severity == Severity.FAILED ? Severity.STALLED : severity;
    int delayMs = severity == Severity.FAILED ? 1000 : 0;
    return new Suspicion(
        suspect, severity, reason, delayMs, recentSeverity, Slowness.NONE, false, 0, 0);
  }

  /** Returns whether the suspect is delayed now, and not only on probation. */
  public boolean isCurrent() {
    return severity != Severity.NONE;
  }

  /** Returns whether the two differ at most in the details that no decision depends on. */
  public boolean hasSameVerdict(Suspicion other) {
    return suspect.equals(other.suspect)
        && severity == other.severity
        && (reason == other.reason || !isCurrent())
        && (!isCurrent()
            || severity == Severity.FAILED
            || computeDelayStep() == other.computeDelayStep())
        && recentSeverity == other.recentSeverity
        && slowness == other.slowness
        && headBackoffActive == other.headBackoffActive;
  }

  /** Steps begin at 50 and 100 ms, among others. */
  private int computeDelayStep() {
    return (int)
        Math.floor(STEPS_PER_DOUBLING * StrictMath.log((delayMs + 0.5) / 100) / StrictMath.log(2));
  }
}
