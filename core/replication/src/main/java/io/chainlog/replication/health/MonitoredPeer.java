package io.chainlog.replication.health;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.Suspicion;
import io.chainlog.cluster.Suspicion.Reason;
import io.chainlog.cluster.Suspicion.Severity;
import io.chainlog.cluster.Suspicion.Slowness;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns the measurements and the history of one node into a {@link Suspicion}. */
final class MonitoredPeer {
  /** Replicas renew the busy state at each of their ticks. */
  private static final long BUSY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A removed member stays monitored for this long, because it usually returns as a learner. */
  private static final long LINGER_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long TIMER_SLACK_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final PeerHistory history;
  private final NoiseHistory silences;
  private final NoiseHistory diskStalls;
  private PeerSession session;
  private @Nullable Suspicion suspicion;
  private int sharedLogCount;
  private long releaseNanos;
  private FailureTimeouts timeouts;
  private long timeUntilCheckNanos;
  private OptionalLong slowFrameNanos = OptionalLong.empty();

  /** On the running clock, so that a local pause does not end it. */
  private long busyEndNanos;

  MonitoredPeer(
      NodeIdentity identity,
      FailureTimeouts timeouts,
      PeerHistory history,
      NoiseHistory silences,
      NoiseHistory diskStalls,
      long nowNanos,
      long runningNanos) {
    this.timeouts = timeouts;
    this.history = history;
    this.silences = silences;
    this.diskStalls = diskStalls;
    session = new PeerSession(identity, runningNanos);
    releaseNanos = nowNanos;
  }

  PeerSession getSession() {
    return session;
  }

  PeerHistory getHistory() {
    return history;
  }

  @Nullable Suspicion findSuspicion() {
    return suspicion;
  }

  Severity getSeverity() {
    return suspicion == null ? Severity.NONE : suspicion.severity();
  }

  /** Returns when an echo or the timeout is due, so that neither waits for the next probe. */
  long getTimeUntilCheckNanos() {
    return timeUntilCheckNanos;
  }

  void setTimeouts(FailureTimeouts timeouts) {
    this.timeouts = timeouts;
  }

  /** Returns whether a probe is late enough to make the peer slow, or soon {@code LATE}. */
  boolean needsEcho(long runningNanos) {
    return session.measureProbeDelayNanos(runningNanos)
        >= Math.min(
            timeouts.getTimeoutNanos() / 4,
            timeouts.computeSlowThresholdNanos(session.getBaselineNanos()));
  }

  /** A slow transfer to or from the peer has progressed. */
  void recordSlowFrame(long runningNanos) {
    slowFrameNanos = OptionalLong.of(runningNanos);
  }

  long measureTimeSinceSlowFrameNanos(long runningNanos) {
    return slowFrameNanos.isPresent() ? runningNanos - slowFrameNanos.getAsLong() : Long.MAX_VALUE;
  }

  /** Starts a new session if the node has restarted as {@code identity}. */
  void setIdentity(NodeIdentity identity, long runningNanos) {
    if (!session.getPeer().equals(identity)) {
      session = new PeerSession(identity, runningNanos);
    }
  }

  void addSharedLogs(int count, long nowNanos) {
    sharedLogCount += count;
    releaseNanos = nowNanos;
  }

  void markBusy(long runningNanos) {
    busyEndNanos = runningNanos + BUSY_NANOS;
  }

  boolean isBusy(long runningNanos) {
    return runningNanos < busyEndNanos;
  }

  boolean isProbed(long nowNanos) {
    return sharedLogCount > 0 || nowNanos - releaseNanos < LINGER_NANOS;
  }

  /** Returns whether the suspicion is about to change, even if no shared log is busy. */
  boolean isInTransition() {
    return getSeverity() != Severity.FAILED
        && (session.getProbes().hasUnansweredProbe()
            || (suspicion != null && suspicion.recentSeverity() != Severity.NONE));
  }

  /** Must precede each answer, so that the silence which it ends counts in full. */
  void recordSilence(LocalDelays local) {
    recordNoise(silences, measureSilenceNanos(local), local.getRunningNanos());
  }

  /** Returns whether the suspicion has changed in a way that the controller acts on. */
  boolean updateSuspicion(LocalDelays local, boolean hasEchoes, long nowNanos) {
    long runningNanos = local.getRunningNanos();
    long networkNanos = measureSilenceNanos(local);
    long diskNanos = session.getPendingSyncNanos() - local.getDiskDiscountNanos();
    long delayNanos = Math.max(0, Math.max(networkNanos, diskNanos));
    recordNoise(silences, networkNanos, runningNanos);
    recordNoise(diskStalls, diskNanos, runningNanos);
    Reason reason = networkNanos >= diskNanos ? Reason.SILENT : Reason.DISK_STALLED;
    Severity severity = timeouts.classifyDelay(delayNanos);
    boolean busy = isBusy(runningNanos);
    if (!isProbed(nowNanos)) {
      severity = Severity.NONE;
    } else if (session.isDisconnected()) {
      severity = severity == Severity.FAILED ? severity : Severity.STALLED;
      reason = Reason.DISCONNECTED;
    } else if (!busy && severity != Severity.FAILED) {
      severity = Severity.NONE;
    }
    long timeoutNanos = timeouts.getTimeoutNanos();
    long checkNanos = delayNanos < timeoutNanos / 4 ? timeoutNanos / 2 : timeoutNanos;
    timeUntilCheckNanos =
        busy && severity == Severity.NONE
            ? checkNanos - delayNanos + TIMER_SLACK_NANOS
            : Long.MAX_VALUE;
    history.recordState(
        severity,
        busy ? session.getLastDelayNanos() : 0,
        timeouts.computeSlowThresholdNanos(session.getBaselineNanos()),
        nowNanos);
    history.reviewStall(session.isDisconnected() ? Long.MAX_VALUE : delayNanos, timeouts, nowNanos);
    if (!severity.isAtLeast(Severity.STALLED)
        && session.getIncomingTransfer().isSaturated(runningNanos)) {
      // Below cluster version 4, only a failed link makes the controller act on one report.
      severity = hasEchoes ? Severity.STALLED : Severity.FAILED;
      reason = hasEchoes ? Reason.SATURATED : Reason.SILENT;
      delayNanos = IncomingTransfer.SATURATED_NANOS;
    }
    return replaceSuspicion(
        new Suspicion(
            session.getPeer(),
            severity,
            reason,
            convertToMillis(delayNanos),
            history.getRecentSeverity(nowNanos),
            history.getSlowness(nowNanos),
            history.isHeadBackoffActive(nowNanos),
            convertToMillis(history.getMeanDelayNanos()),
            session.getIncomingTransfer().getSlowBytesPerSecond(runningNanos)));
  }

  private long measureSilenceNanos(LocalDelays local) {
    return session.measureSilenceNanos(local.getRunningNanos()) - local.getNetworkDiscountNanos();
  }

  /** An idle peer is probed too rarely to time its delays. */
  private void recordNoise(NoiseHistory noise, long delayNanos, long runningNanos) {
    if (isBusy(runningNanos) && !session.isDisconnected()) {
      noise.recordDelay(session.getPeer().nodeId(), delayNanos, runningNanos);
    } else {
      noise.discardPendingDelay(session.getPeer().nodeId());
    }
  }

  private boolean replaceSuspicion(Suspicion next) {
    Suspicion previous = suspicion;
    boolean isEmpty =
        !next.isCurrent()
            && next.recentSeverity() == Severity.NONE
            && next.slowness() == Slowness.NONE
            && !next.headBackoffActive()
            && next.transferBytesPerSecond() == 0;
    suspicion = isEmpty ? null : next;
    return previous == null ? !isEmpty : !next.hasSameVerdict(previous);
  }

  private static int convertToMillis(long nanos) {
    return (int) Math.min(TimeUnit.NANOSECONDS.toMillis(nanos), Integer.MAX_VALUE);
  }
}
