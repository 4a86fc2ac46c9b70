package io.chainlog.controller;

import io.chainlog.cluster.ClusterVersion;
import io.chainlog.controller.retention.ClockEstimator;
import io.chainlog.controller.retention.RetentionRules;
import io.chainlog.controller.session.PublishedState;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.Command;
import io.chainlog.controller.state.StateCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Submits the commands of one leadership, and tracks which have committed. Decisions about distinct
 * logs can be in flight together; any other decision is in flight alone. No-ops are independent of
 * both, so they never delay a decision.
 */
final class CommandSubmitter {
  /** Well below the consensus library's limit for one entry. */
  static final int MAX_COMMAND_BYTES = 1 << 20;

  private static final long CONFIRMATION_INTERVAL_MS = 140;
  private static final long RESUBMIT_TIMEOUT_MS = 500;

  /** The pipeline drains after this many decisions, so that other kinds of decision get a turn. */
  private static final int MAX_PIPELINED_DECISIONS = 8;

  private static final class PendingDecision {
    final Command command;
    final List<Change> remainingChanges;

    /** Learns whether the changes were applied. */
    final Consumer<Boolean> callback;

    long submitTimeMs;

    PendingDecision(
        Command command, List<Change> remainingChanges, Consumer<Boolean> callback, long nowMs) {
      this.command = command;
      this.remainingChanges = remainingChanges;
      this.callback = callback;
      submitTimeMs = nowMs;
    }
  }

  private final ControllerEnvironment environment;
  private final ClusterState state;
  private final ClockEstimator clock;
  private final BooleanSupplier isHalted;
  private final long leadershipId;
  private final PublishedState published;
  private final List<PendingDecision> pendingDecisions = new ArrayList<>();
  private boolean mayFollowRollback;
  private int pipelinedCount;
  private long submitTimeMs;
  private long commitTimeMs;

  CommandSubmitter(
      ControllerEnvironment environment,
      ClusterState state,
      PublishedState published,
      ClockEstimator clock,
      BooleanSupplier isHalted) {
    this.isHalted = isHalted;
    this.environment = environment;
    this.state = state;
    this.published = published;
    this.clock = clock;
    leadershipId = environment.generateRandomLong();
    mayFollowRollback = !environment.isLogCurrent();
  }

  void submitChanges(
      List<Change> changes,
      List<Command.CommitOffset> commitOffsets,
      long nowMs,
      Consumer<Boolean> callback) {
    if (!changes.isEmpty()) {
      pipelinedCount = hasPendingDecision() ? pipelinedCount + 1 : 1;
    }
    boolean changesOnlyLogs = changes.stream().allMatch(Change.PutLog.class::isInstance);
    submitPart(
        changesOnlyLogs ? Command.Scope.LOGS : Command.Scope.CLUSTER,
        changes,
        commitOffsets,
        nowMs,
        callback);
  }

  void submitChanges(List<Change> changes, long nowMs) {
    submitChanges(changes, List.of(), nowMs, _ -> {});
  }

  /** Submits as many of the changes as fit one command. {@code finalScope} applies if all do. */
  private void submitPart(
      Command.Scope finalScope,
      List<Change> changes,
      List<Command.CommitOffset> commitOffsets,
      long nowMs,
      Consumer<Boolean> callback) {
    long sequence = published.allocateSequence();
    long timeMs = clock.getTimeMs(nowMs);
    // The recorded time stays behind during a halt, in which restarted nodes serve no reads, and
    // until the suspensions that its gap calls for have committed.
    boolean recordsTime =
        !isHalted.getAsBoolean()
            && clock.isRecordable(nowMs)
            && RetentionRules.planSuspensions(state, timeMs).isEmpty();
    boolean isTimeUndecided =
        state.getClusterVersion() >= ClusterVersion.RELEASE_1_3
            && !isHalted.getAsBoolean()
            && clock.isUndecided(nowMs);
    var partScope =
        finalScope == Command.Scope.LAST_PART
            ? Command.Scope.MIDDLE_PART
            : Command.Scope.FIRST_PART;
    for (int count = changes.size(); ; count /= 2) {
      var command =
          new Command(
              leadershipId,
              sequence,
              state.getRevision(),
              timeMs,
              changes.subList(0, count),
              commitOffsets,
              count == changes.size() ? finalScope : partScope,
              recordsTime,
              mayFollowRollback,
              isTimeUndecided);
      byte[] bytes = encodeCommand(command);
      if (bytes.length <= MAX_COMMAND_BYTES || count <= 1) {
        if (count > 0) {
          pendingDecisions.add(
              new PendingDecision(
                  command, changes.subList(count, changes.size()), callback, nowMs));
        }
        submitTimeMs = nowMs;
        environment.submitCommand(bytes);
        return;
      }
    }
  }

  private byte[] encodeCommand(Command command) {
    return StateCodec.encodeCommand(command, state.computeClusterVersion(command.changes()));
  }

  void handleTick(long nowMs) {
    for (PendingDecision decision : pendingDecisions) {
      if (nowMs - decision.submitTimeMs >= RESUBMIT_TIMEOUT_MS) {
        decision.submitTimeMs = nowMs;
        environment.submitCommand(encodeCommand(decision.command));
      }
    }
    if (nowMs - submitTimeMs >= CONFIRMATION_INTERVAL_MS) {
      submitChanges(List.of(), nowMs);
    }
  }

  void recordCommit(Command command, long nowMs) {
    long committedSequence = published.getCommittedSequence();
    if (command.leadershipId() == leadershipId && command.sequence() > committedSequence) {
      committedSequence = command.sequence();
      commitTimeMs = nowMs;
      mayFollowRollback = false;
    }
    published.publishCommit(committedSequence, state.getTable());
  }

  /** Ends or continues each pending decision that {@code accepted} is, or has invalidated. */
  void resolveDecisions(Command accepted, long nowMs) {
    for (PendingDecision decision : List.copyOf(pendingDecisions)) {
      if (state.acceptsCommand(decision.command)) {
        continue;
      }
      pendingDecisions.remove(decision);
      boolean isAccepted =
          accepted.leadershipId() == leadershipId
              && accepted.sequence() == decision.command.sequence();
      if (isAccepted && !decision.remainingChanges.isEmpty()) {
        submitPart(
            Command.Scope.LAST_PART,
            decision.remainingChanges,
            List.of(),
            nowMs,
            decision.callback);
      } else {
        decision.callback.accept(isAccepted);
      }
    }
  }

  void abandonDecisions() {
    while (hasPendingDecision()) {
      pendingDecisions.removeFirst().callback.accept(false);
    }
  }

  boolean hasPendingDecision() {
    return !pendingDecisions.isEmpty();
  }

  /** Returns whether a decision about other logs may follow the pending ones. */
  boolean canPipeline() {
    return pipelinedCount < MAX_PIPELINED_DECISIONS
        && pendingDecisions.getFirst().command.scope() == Command.Scope.LOGS;
  }

  /** Returns when a command of this leadership last committed. */
  long getCommitTimeMs() {
    return commitTimeMs;
  }
}
