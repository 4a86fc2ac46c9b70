package io.chainlog.replication.health;

import io.chainlog.cluster.Suspicion.Severity;
import io.chainlog.cluster.Suspicion.Slowness;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The probations and the slowness of one node, across its restarts. */
final class PeerHistory {
  private static final Probation.Policy DELAY_POLICY =
      new Probation.Policy(Duration.ofMillis(50), Duration.ofSeconds(13), Duration.ofSeconds(3));

  /**
   * A node without load cannot show that it has recovered, so it is retried with a long backoff.
   */
  private static final Probation.Policy LOAD_POLICY =
      new Probation.Policy(Duration.ofSeconds(20), Duration.ofHours(1), Duration.ofHours(1));

  private static final long SCORE_TIME_CONSTANT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long LASTING_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final double SLOW_SCORE = 0.5;
  private static final double RECOVERED_SCORE = 0.2;

  /** Three timeouts within about half a second reach {@link #SLOW_SCORE}. */
  private static final double SCORE_PER_TIMEOUT = 0.25;

  private final ReconnectStorm storm;
  private final Probation lateProbation = new Probation(DELAY_POLICY);
  private final Probation stalledProbation = new Probation(DELAY_POLICY);
  private final Probation slowProbation = new Probation(LOAD_POLICY);
  private final Probation headProbation = new Probation(LOAD_POLICY);
  private Severity severity = Severity.NONE;

  /** The moving average of the fraction of time above the slow threshold, plus recent timeouts. */
  private double score;

  private double meanDelayNanos;

  /**
   * The longest delay of the last stall, or {@link Long#MAX_VALUE} if no timeout could excuse it.
   */
  private long stallDelayNanos;

  private boolean slow;
  private boolean lasting;
  private long slowSinceNanos;
  private long updateNanos;

  PeerHistory(ReconnectStorm storm, long nowNanos) {
    this.storm = storm;
    updateNanos = nowNanos;
  }

  void recordState(Severity next, long delayNanos, long slowThresholdNanos, long nowNanos) {
    lateProbation.updateFault(severity != Severity.NONE, next != Severity.NONE, nowNanos);
    stalledProbation.updateFault(
        severity.isAtLeast(Severity.STALLED), next.isAtLeast(Severity.STALLED), nowNanos);
    // The limit keeps one sample after a gap from deciding alone.
    double weight = Math.min(0.1, (double) (nowNanos - updateNanos) / SCORE_TIME_CONSTANT_NANOS);
    score += weight * ((delayNanos > slowThresholdNanos ? 1 : 0) - score);
    meanDelayNanos += weight / 4 * (delayNanos - meanDelayNanos);
    if (severity == Severity.NONE && next != Severity.NONE) {
      score = Math.min(1, score + SCORE_PER_TIMEOUT);
    }
    severity = next;
    updateNanos = nowNanos;
    updateSlowness(nowNanos);
  }

  /**
   * Ends the probation for a stall that has turned out to be normal, because the timeout has risen.
   */
  void reviewStall(long delayNanos, FailureTimeouts timeouts, long nowNanos) {
    if (severity.isAtLeast(Severity.STALLED)) {
      stallDelayNanos = Math.max(stallDelayNanos, delayNanos);
    } else if (!stalledProbation.isActive(nowNanos)) {
      stallDelayNanos = 0;
    } else if (timeouts.classifyDelay(stallDelayNanos) == Severity.NONE) {
      stalledProbation.cancelProbation();
    }
  }

  /** The node was removed from a chain that had not committed for {@code stallNanos}. */
  void recordChainStall(long stallNanos, long nowNanos) {
    stalledProbation.recordFault(nowNanos);
    stalledProbation.extendFault(nowNanos + stallNanos);
    stallDelayNanos = Long.MAX_VALUE;
  }

  void recordHeadFault(long nowNanos) {
    headProbation.recordFault(nowNanos);
  }

  Severity getRecentSeverity(long nowNanos) {
    if (stalledProbation.isActive(nowNanos)) {
      return Severity.STALLED;
    }
    return lateProbation.isActive(nowNanos) ? Severity.LATE : Severity.NONE;
  }

  Slowness getSlowness(long nowNanos) {
    if (slow) {
      return lasting ? Slowness.LASTING : Slowness.PRESENT;
    }
    return slowProbation.isActive(nowNanos) ? Slowness.EARLIER : Slowness.NONE;
  }

  long getMeanDelayNanos() {
    return (long) meanDelayNanos;
  }

  boolean isHeadBackoffActive(long nowNanos) {
    return headProbation.isActive(nowNanos);
  }

  private void updateSlowness(long nowNanos) {
    if (!slow) {
      slowSinceNanos = nowNanos;
    }
    // In a storm, the node with most clients is the slowest.
    slow = slow ? score >= RECOVERED_SCORE : score >= SLOW_SCORE && !storm.isActive(nowNanos);
    boolean wasLasting = lasting;
    // A node that is slow but within the timeout is not worth a copy of the log.
    lasting =
        slow
            && nowNanos - slowSinceNanos >= LASTING_NANOS
            && (lasting || lateProbation.isActive(nowNanos));
    slowProbation.updateFault(wasLasting, lasting, nowNanos);
  }
}
