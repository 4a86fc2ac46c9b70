package io.chainlog.controller.session;

import io.chainlog.cluster.ChainActivity;
import io.chainlog.cluster.CopyProgress;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.planning.Starvation;
import io.chainlog.controller.planning.Timeouts;

/** The latest report of one replica, and since when each of its conditions has held. */
final class ReplicaTracker {
  private ReplicaReport report;
  private long reportTimeMs;

  private long completeTimeMs;
  private long copyProgressTimeMs;
  private long timelyCommitTimeMs;

  ReplicaTracker(ReplicaReport report, long nowMs) {
    this.report = report;
    reportTimeMs = nowMs;

    completeTimeMs = nowMs;
    copyProgressTimeMs = nowMs;
    timelyCommitTimeMs = nowMs;
  }

  /** Records a report, and returns whether it may call for a decision. */
  boolean recordReport(ReplicaReport next, long nowMs) {
    ReplicaReport previous = report;
    report = next;
    if (next.copy().blocker() == CopyProgress.Blocker.QUEUED
        || next.copy().blocker() == CopyProgress.Blocker.COPY_LIMIT) {
      // The timer only pauses, so that a copy that fails in each of its turns counts as stalled.
      copyProgressTimeMs += nowMs - reportTimeMs;
    }
    reportTimeMs = nowMs;

    if (!Starvation.hasLateCommits(previous)
        || !Starvation.hasLateCommits(next)
        || next.epoch() != previous.epoch()) {
      timelyCommitTimeMs = nowMs;
    }
    if (previous.complete()) {
      completeTimeMs = nowMs;
    }
    if (previous.missingRanges().isEmpty()
        || next.copy().blocker() == CopyProgress.Blocker.NO_ROLE
        || next.copy().blocker() == CopyProgress.Blocker.RESTRICTED
        || next.copy().copiedBytes() != previous.copy().copiedBytes()) {
      copyProgressTimeMs = nowMs;
    }
    return reportsProblem(previous.activity(), next.activity())
        || next.activity().busy() != previous.activity().busy()
        || next.epoch() != previous.epoch()
        || next.status() != previous.status()
        || next.complete() != previous.complete()
        || next.missingRanges().isEmpty() != previous.missingRanges().isEmpty();
  }

  /** In an overload every log repeats its backlog and brief stalls, which call for no decision. */
  private boolean reportsProblem(ChainActivity previous, ChainActivity next) {
    return next.stallMs() >= Timeouts.COMMIT_STALL_MS
        || next.headFaultReport() != previous.headFaultReport()
        || next.headFaultReport() == ChainActivity.HeadFaultReport.UNREACHABLE
        || ((next.needsDecision() || next.waitMs() > 0) && Starvation.hasLateCommits(report));
  }

  ReplicaReport getReport() {
    return report;
  }

  ReplicaView.Durations getDurations(long learnerMs, long listingMs) {
    return new ReplicaView.Durations(
        report.complete() ? 0 : reportTimeMs - completeTimeMs,
        report.missingRanges().isEmpty() ? 0 : reportTimeMs - copyProgressTimeMs,
        learnerMs,
        listingMs,
        reportTimeMs - timelyCommitTimeMs);
  }
}
