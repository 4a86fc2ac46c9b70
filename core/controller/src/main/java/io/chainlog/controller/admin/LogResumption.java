package io.chainlog.controller.admin;

import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.CoverageRule;
import io.chainlog.controller.planning.RecoveryPlanner;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.EpochRecord;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.RestoreRecord;
import io.chainlog.controller.state.UnverifiedState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Ends the waits that guard against an old disk, once an operator has stated that none is old. The
 * longest running member of each epoch then counts as if it had not restarted. That trust ends with
 * its process, and the recorded commit offset still applies.
 */
final class LogResumption {
  private static final String WARNING =
      "If the controllers or the named nodes have lost synced writes, as after a restore from a snapshot, acknowledged entries are lost and their offsets are assigned again.";

  /** A head admits appends for 3 s without the controllers, and their recorded time can lag. */
  private static final long TIME_LIMIT_MARGIN_MS = 10_000;

  private LogResumption() {}

  /** Ends a halt whose polls agree with the table, and with it every wait for the other nodes. */
  static AdminOutcome endHalt(
      StaleStateGuard guard, long nowMs, long clusterTimeMs, boolean preview) {
    RestoreRecord confirmed = guard.confirmTable(nowMs, clusterTimeMs);
    List<String> downIds = confirmed.unverified().nodeIds();
    long stopTimeMs = guard.getStopTimeMs();
    var logs = new ArrayList<LogRecord>();
    var commitChanges = new ArrayList<Change>();
    var effects = new ArrayList<>(List.of(WARNING));
    for (ChainView view : guard.getObservations().viewChains(nowMs)) {
      LogRecord trusted = trustRunningMembers(view);
      LogRecord log = trusted == null ? view.log() : trusted;
      logs.add(
          downIds.isEmpty() ? log : recordStatement(view, log, confirmed.baseEpoch(), stopTimeMs));
      planCommitOffset(view).ifPresent(commitChanges::add);
      effects.add(trusted == null ? formatFurtherWait(view) : formatEffect(view));
    }
    UnverifiedState unverified =
        downIds.isEmpty()
            ? UnverifiedState.NONE
            : new UnverifiedState(downIds, List.of(), clusterTimeMs, 0);
    RestoreRecord restore = confirmed.editRecord(next -> next.unverified = unverified);
    var changes = new ArrayList<>(guard.planHaltEnd(restore, logs, nowMs, clusterTimeMs));
    changes.addAll(commitChanges);
    return AdminOutcome.createResult(preview, changes, effects);
  }

  static AdminOutcome resumeLogs(ClusterState state, List<ChainView> views, boolean preview) {
    UnverifiedState unverified = state.getSettings().restore().unverified();
    var changes = new ArrayList<Change>();
    var resumedLogIds = new HashSet<Integer>();
    var effects = new ArrayList<String>();
    effects.add(WARNING);
    for (ChainView view : views) {
      int logId = view.getChain().logId();
      LogRecord log = trustRunningMembers(view);
      if (unverified.containsLog(logId)) {
        LogRecord resumed =
            recordStatement(
                view,
                log == null ? view.log() : log,
                view.baseEpoch(),
                unverified.lastStopTimeMs());
        changes.add(new Change.PutLog(resumed, null));
      } else if (log != null && completesCoverage(view, log)) {
        changes.add(new Change.PutLog(log, null));
      } else {
        continue;
      }
      planCommitOffset(view).ifPresent(changes::add);
      resumedLogIds.add(logId);
      effects.add(log == null ? formatFurtherWait(view) : formatEffect(view));
    }
    if (resumedLogIds.isEmpty()) {
      throw AdminException.rejectState(
          "%s can resume from running members; see chainlog cluster status"
              .formatted(
                  views.size() == 1
                      ? "log %s has no wait after which it"
                          .formatted(views.getFirst().log().formatName())
                      : "no waiting log"));
    }
    List<Integer> remainingLogIds =
        unverified.logIds().stream().filter(logId -> !resumedLogIds.contains(logId)).toList();
    changes.addAll(
        StateVerifier.planProgress(
            state,
            new UnverifiedState(
                unverified.nodeIds(),
                remainingLogIds,
                unverified.stopTimeMs(),
                unverified.lastStopTimeMs())));
    return AdminOutcome.createResult(preview, changes, effects);
  }

  /**
   * Records the highest commit offset of the last active epoch's holders. A standby can be ahead of
   * members that were restored, and the recovery would not wait for its report.
   */
  private static Optional<Change> planCommitOffset(ChainView view) {
    long activeEpoch = view.log().activeEpoch();
    // An accepted loss may have given up committed entries of that epoch.
    if (view.log().dataLosses().stream()
        .anyMatch(loss -> loss.epoch() >= activeEpoch && !loss.disownsOnlyEpochs())) {
      return Optional.empty();
    }
    return view.replicas().values().stream()
        .filter(holder -> holder.node().isLive() && !holder.isDiverged())
        .map(ReplicaView::report)
        .filter(Objects::nonNull)
        .filter(report -> report.durablePosition().epoch() == activeEpoch)
        .map(ReplicaReport::commitOffset)
        .filter(offset -> offset > view.recordedCommitOffset())
        .max(Long::compare)
        .map(offset -> new Change.ResetCommitOffset(view.getChain().logId(), offset));
  }

  /** Adds to {@code trusted} what a returning replica can disprove. {@code stopTimeMs} may be 0. */
  private static LogRecord recordStatement(
      ChainView view, LogRecord trusted, long baseEpoch, long stopTimeMs) {
    LogEditor editor = trusted.editLog().disownLaterEpochs(baseEpoch);
    // An epoch that has needed trust has no running process, so it stores no further batch.
    if (stopTimeMs > 0 && !trusted.epochs().getLast().equals(view.log().epochs().getLast())) {
      editor.addTimeLimit(stopTimeMs + TIME_LIMIT_MARGIN_MS);
    }
    return editor.buildLog();
  }

  /** Returns whether every epoch that may have committed entries has an intact running member. */
  static boolean hasRunningMembers(ChainView view) {
    return trustRunningMembers(view) != null;
  }

  /** Returns whether the request would end the wait of a fenced log for further reports. */
  static boolean canCompleteCoverage(ChainView view) {
    LogRecord log = trustRunningMembers(view);
    return log != null && completesCoverage(view, log);
  }

  private static boolean completesCoverage(ChainView view, LogRecord trusted) {
    return view.log().isFenced()
        && view.log().referencePosition() == null
        && !isCovered(view)
        && isCovered(view.withLog(trusted));
  }

  private static boolean isCovered(ChainView view) {
    return new RecoveryPlanner(view).evaluateAllReports() instanceof CoverageRule.Covered;
  }

  private static @Nullable LogRecord trustRunningMembers(ChainView view) {
    LogEditor editor = view.log().editLog();
    for (EpochRecord epoch : listEpochsToTrust(view)) {
      Optional<ReplicaView> member = selectMember(view, epoch);
      if (member.isEmpty()) {
        return null;
      }
      editor.trustProcess(member.get().getIdentity());
    }
    return editor.buildLog();
  }

  /** The witnesses of an adoption need no trust while a replica has the end that it chose. */
  private static List<EpochRecord> listEpochsToTrust(ChainView view) {
    var recovery = new RecoveryPlanner(view);
    List<EpochRecord> epochs = view.log().epochs();
    return epochs.stream()
        .filter(
            epoch ->
                epoch.equals(epochs.getLast()) || recovery.listHoldersOfAdoptedEnd(epoch).isEmpty())
        .toList();
  }

  /** Prefers a process that the epoch names, because it needs no trust. */
  private static Optional<ReplicaView> selectMember(ChainView view, EpochRecord epoch) {
    return view.replicas().values().stream()
        .filter(replica -> epoch.containsStorage(replica.getIdentity()))
        .filter(replica -> replica.node().isLive() && !replica.isDiverged())
        .filter(
            replica ->
                replica.report() != null
                    && (epoch.members().contains(replica.getIdentity())
                        || !replica.report().damagedSuffix()))
        .max(
            Comparator.comparing(
                    (ReplicaView replica) -> epoch.members().contains(replica.getIdentity()))
                .thenComparing(
                    replica -> Objects.requireNonNull(replica.report()),
                    ReplicaReport.LENGTH_ORDER));
  }

  private static String formatFurtherWait(ChainView view) {
    return "Log %s still needs one of its members.".formatted(view.log().formatName());
  }

  private static String formatEffect(ChainView view) {
    List<NodeIdentity> trusted =
        listEpochsToTrust(view).stream()
            .map(epoch -> selectMember(view, epoch).orElseThrow().getIdentity())
            .distinct()
            .toList();
    return "Log %s resumes from %s."
        .formatted(
            view.log().formatName(),
            String.join(", ", trusted.stream().map(NodeIdentity::nodeId).toList()));
  }
}
