package io.chainlog.controller.planning;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.state.EpochRecord;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;

/** Records what reports establish without a new epoch: activation, states, holders, deletions. */
final class ReportRecorder {
  private ReportRecorder() {}

  /** Records the latest epoch that one of its members has seen commit. */
  static LogRecord recordActivation(ChainView view) {
    for (EpochRecord epoch : view.log().epochs().reversed()) {
      if (epoch.epoch() > view.log().activeEpoch()
          && epoch.members().stream()
              .filter(view::isRegistered)
              .map(view::getReplica)
              .anyMatch(member -> member.hasStatus(epoch.epoch(), ReplicaReport.Status.ACTIVE))) {
        return view.log().editLog().recordActivation(epoch.epoch()).buildLog();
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
              || CoverageRule.isMemberOfAllEpochs(view.log().epochs(), member.getIdentity());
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
}
