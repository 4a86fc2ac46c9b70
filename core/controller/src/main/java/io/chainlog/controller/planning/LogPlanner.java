package io.chainlog.controller.planning;

import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.CopyTarget;
import io.chainlog.controller.state.LogRecord;
import io.chainlog.controller.state.ReplicaMove;
import org.jspecify.annotations.Nullable;

/** The decision about one log, as a function of its {@link ChainView}. */
public final class LogPlanner {
  private LogPlanner() {}

  /**
   * The result of a decision.
   *
   * @param change null if the log stays as it is
   * @param settled whether only a new report, and not the next moments, can call for a change
   */
  public record Plan(Change.@Nullable PutLog change, boolean settled) {}

  public static Plan planLog(ChainView original, Placement placement) {
    ChainView view = original.withLog(ReportRecorder.recordActivation(original));
    view = view.withLog(ReportRecorder.recordReplicas(view));
    view = view.withLog(cancelObsoleteMove(view, placement));
    view = view.withLog(new CopyPlanner(view, placement).updateTargets());
    var health = new ChainHealth(view);
    Change.PutLog change =
        view.log().isFenced()
            ? new RecoveryPlanner(view).planRecovery()
            : ChainPlanner.planEpoch(health, placement.getLoads());
    if (change == null) {
      change = HandoverPlanner.planHandover(health, placement);
    }
    if (change == null) {
      change =
          new Change.PutLog(
              new CopyPlanner(view, placement)
                  .setLearners(LearnerPlanner.planLearners(health, placement)),
              null);
    }
    // Last, so that a recovered head learns the losses together with its epoch.
    LogRecord log = ReportRecorder.recordGaps(view.withLog(change.log()));
    log = recordNeedForLearners(health, log);
    return new Plan(
        log.equals(original.log()) ? null : new Change.PutLog(log, change.cause()),
        isSettled(health));
  }

  /** A chain that cannot shrink lists its failed members, so a learner cannot tell this itself. */
  private static LogRecord recordNeedForLearners(ChainHealth health, LogRecord next) {
    ChainView view = health.getView();
    boolean isNeeded =
        view.getRegisteredLearners().stream()
                .anyMatch(learner -> learner.node().getDiskBacklogMs() > 0)
            && (view.log().isFenced() || health.isBelowMinimum());
    return isNeeded == next.chain().repairs().needsLearners()
        ? next
        : next.editLog().setNeedsLearners(isNeeded).buildLog();
  }

  private static LogRecord cancelObsoleteMove(ChainView view, Placement placement) {
    ReplicaMove move = view.log().move();
    return move == null
            || (view.log().getMemberIds().contains(move.sourceNode())
                && isTargetEligible(view, move, placement))
        ? view.log()
        : view.log().editLog().setMove(null).buildLog();
  }

  /** A target may restart or be in backoff, because its copy resumes. */
  private static boolean isTargetEligible(ChainView view, ReplicaMove move, Placement placement) {
    ReplicaView target = view.replicas().get(move.targetNode());
    if (target != null
        && (target.isDiverged()
            || view.avoidsMoveTo(target)
            || target.isCopyStalled()
            || view.isStalledLearner(target))) {
      return false;
    }
    boolean hasNoSpace =
        placement
            .listCandidates(view)
            .filter(candidate -> candidate.getId().equals(move.targetNode()))
            .anyMatch(
                candidate -> {
                  CopyTarget copy = view.log().findCopyTarget(candidate.getIdentity());
                  return copy != null
                      ? !copy.hasSpace()
                      : !placement.getSpace().fitsCopy(view, candidate);
                });
    return !hasNoSpace
        && placement.getNodes().stream()
            .filter(node -> node.getId().equals(move.targetNode()))
            .anyMatch(
                node ->
                    node.timeSinceLastPollMs() < Timeouts.UNREACHABLE_MS
                        && !node.isDiskFull()
                        && !node.isSlow()
                        && !node.node().draining());
  }

  private static boolean isSettled(ChainHealth health) {
    ChainView view = health.getView();
    var suspicions = new SuspicionGraph(view, health.getWorkingMembers());
    return view.log().isActive()
        && health.getFailures().isEmpty()
        && !health.isBelowMinimum()
        && health.countWritableMembers() >= view.topic().chainLength()
        && (view.getChain().learners().isEmpty() || health.countMissingMembers() == 0)
        && health.getWorkingMembers().stream()
            .allMatch(
                member ->
                    member.node().isLive()
                        && member.report() != null
                        && !suspicions.isImplicated(member)
                        && (member.hasDeduplicationState() || !view.isHead(member)));
  }
}
