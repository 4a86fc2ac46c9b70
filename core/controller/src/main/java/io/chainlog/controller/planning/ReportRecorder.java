package io.chainlog.controller.planning;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRange;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.state.EpochRecord;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import java.util.List;

/** Records what reports establish without a new epoch: activation, states, holders, deletions. */
final class ReportRecorder {
  private ReportRecorder() {}

  /** Records the latest epoch that one of its members has seen commit. */
  static LogRecord recordActivation(ChainView view) {
    for (EpochRecord epoch : view.log().epochs().reversed()) {
      if (epoch.epoch() <= view.log().activeEpoch()) {
        break;
      }
      for (NodeIdentity member : epoch.members()) {
        ReplicaReport report =
            view.isRegistered(member) ? view.getReplica(member).findReport(epoch.epoch()) : null;
        if (report != null && report.status() == ReplicaReport.Status.ACTIVE) {
          return view.log()
              .editLog()
              .recordActivation(epoch.epoch())
              .recordCommittedTerms(report.termStarts())
              .buildLog();
        }
      }
    }
    return view.log();
  }

  static LogRecord recordReplicas(ChainView view) {
    LogEditor editor = view.log().editLog();
    DeletionPlanner.planDeletions(view, editor);
    if (!view.log().isFenced()) {
      updateMemberStates(view, editor);
      updateHolders(view, editor);
    }
    if (!view.getChain().repairs().lostRanges().isEmpty() && view.isFullyReplicated()) {
      editor.clearLostRanges();
    }
    return editor.buildLog();
  }

  private static void updateMemberStates(ChainView view, LogEditor editor) {
    for (ReplicaView member : view.getRegisteredMembers()) {
      if (member.findReport(view.getEpoch()) == null) {
        continue;
      }
      // Before it is aligned with the head, a member may not know that it lacks a range.
      boolean isAligned =
          member.hasStatus(view.getEpoch(), ReplicaReport.Status.ACTIVE)
              || (view.hasRecoveredEnd(member)
                  && CoverageRule.isMemberOfAllEpochs(view.log().epochs(), member.getIdentity()));
      if (member.hasAllEntries() && isAligned) {
        editor.setMemberState(member.getIdentity(), ChainMember.State.SERVING);
      } else if (!member.hasDeduplicationState()) {
        editor.setMemberState(member.getIdentity(), ChainMember.State.SYNCING);
      }
    }
  }

  private static void updateHolders(ChainView view, LogEditor editor) {
    for (ReplicaView holder : view.replicas().values()) {
      if (!DeletionPlanner.isNeeded(view, holder)
          && (holder.node().isLost() ? view.isFullyReplicated() : isEmpty(view, holder))) {
        editor.removeHolder(holder.getId());
      }
    }
  }

  private static boolean isEmpty(ChainView view, ReplicaView holder) {
    return holder.report() == null && holder.node().hasTable(view.version());
  }

  /**
   * Relearns the accepted losses that a rebuilt table lacks, from the gaps in the head's history.
   */
  static LogRecord recordGaps(ChainView view) {
    LogRecord log = view.log();
    for (ReplicaView holder : view.replicas().values()) {
      ReplicaReport report = holder.report();
      if (report != null
          && !report.gapRanges().isEmpty()
          && holder.node().isLive()
          && !holder.isDiverged()) {
        List<OffsetRange> sharedOffsets =
            OffsetRanges.createRanges(0, findCommonOffset(view, report));
        log =
            log.editLog()
                .addAcceptedLosses(OffsetRanges.intersectRanges(report.gapRanges(), sharedOffsets))
                .buildLog();
      }
    }
    return log;
  }

  /** Returns the end of the prefix that {@code report} provably shares with the head, or 0. */
  private static long findCommonOffset(ChainView view, ReplicaReport report) {
    ReplicaReport head =
        view.log().isFenced() || !view.hasLiveFirstMember()
            ? null
            : view.getRegisteredMembers().getFirst().report();
    return head != null && head.durablePosition().epoch() == report.durablePosition().epoch()
        ? head.durablePosition().offset()
        : 0;
  }
}
