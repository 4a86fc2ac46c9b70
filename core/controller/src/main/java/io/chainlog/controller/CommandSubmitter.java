package io.chainlog.controller;

import io.chainlog.controller.session.PublishedState;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.Command;
import io.chainlog.controller.state.StateCodec;
import io.chainlog.protocol.Scheduler;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Submits the commands of one leadership, and tracks which have committed. At most one command with
 * changes is in flight, because each is conditional on the revision before it. No-ops are
 * independent of it, so they never delay a decision.
 */
final class CommandSubmitter {
  private static final long CONFIRMATION_INTERVAL_MS = 140;
  private static final long RESUBMIT_TIMEOUT_MS = 500;

  /** {@code callback} learns whether the changes were applied. */
  private record PendingDecision(Command command, Consumer<Boolean> callback) {}

  private final Scheduler scheduler;
  private final ControllerEnvironment environment;
  private final ClusterState state;
  private final long leadershipId;
  private final PublishedState published;
  private long submitTimeMs;
  private long commitTimeMs;
  private long decisionTimeMs;
  private @Nullable PendingDecision pendingDecision;

  CommandSubmitter(Scheduler scheduler, ControllerEnvironment environment, ClusterState state) {
    this.scheduler = scheduler;
    this.environment = environment;
    this.state = state;
    published = new PublishedState(state.getTable());
    leadershipId = environment.generateRandomLong();
  }

  void submitChanges(
      List<Change> changes,
      List<Command.CommitOffset> commitOffsets,
      long nowMs,
      Consumer<Boolean> callback) {
    var command =
        new Command(
            leadershipId,
            published.allocateSequence(),
            state.getRevision(),
            scheduler.getWallClockMillis(),
            changes,
            commitOffsets);
    if (!changes.isEmpty()) {
      pendingDecision = new PendingDecision(command, callback);
      decisionTimeMs = nowMs;
    }
    submitTimeMs = nowMs;
    environment.submitCommand(StateCodec.encodeCommand(command));
  }

  void submitNoOp(long nowMs) {
    submitChanges(List.of(), List.of(), nowMs, _ -> {});
  }

  void handleTick(long nowMs) {
    if (pendingDecision != null && nowMs - decisionTimeMs >= RESUBMIT_TIMEOUT_MS) {
      decisionTimeMs = nowMs;
      environment.submitCommand(StateCodec.encodeCommand(pendingDecision.command()));
    }
    if (nowMs - submitTimeMs >= CONFIRMATION_INTERVAL_MS) {
      submitNoOp(nowMs);
    }
  }

  void recordCommit(Command command, long nowMs) {
    long committedSequence = published.getCommittedSequence();
    if (command.leadershipId() == leadershipId && command.sequence() > committedSequence) {
      committedSequence = command.sequence();
      commitTimeMs = nowMs;
    }
    published.publishCommit(committedSequence, state.getTable());
  }

  /** Ends the pending decision, because {@code applied} has used up its base revision. */
  void resolveDecision(@Nullable Command applied) {
    PendingDecision decision = pendingDecision;
    pendingDecision = null;
    if (decision != null) {
      decision
          .callback()
          .accept(
              applied != null
                  && applied.leadershipId() == leadershipId
                  && applied.sequence() == decision.command().sequence());
    }
  }

  boolean hasPendingDecision() {
    return pendingDecision != null;
  }

  PublishedState getPublishedState() {
    return published;
  }

  long getCommittedSequence() {
    return published.getCommittedSequence();
  }

  /** Returns when a command of this leadership last committed. */
  long getCommitTimeMs() {
    return commitTimeMs;
  }
}
