package io.chainlog.controller.planning;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.controller.state.EpochRecord;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import java.util.HashSet;
import java.util.stream.Stream;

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
    if (view.log().isFenced()) {
      // A node whose diverged replica was deleted may be the only one that can join.
      view.replicas().values().stream()
          .filter(holder -> isEmpty(view, holder))
          .forEach(holder -> editor.withdrawDeletion(holder.getIdentity().storageId()));
    } else {
      updateMemberStates(view, editor);
      updateHolders(view, editor);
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
              || CoverageRule.coversAlone(view.log().epochs(), member.getIdentity());
      if (member.holdsWholeLog() && isAligned) {
        editor.setMemberState(member.getIdentity(), ChainMember.State.SERVING);
      } else if (!member.isComplete()) {
        editor.setMemberState(member.getIdentity(), ChainMember.State.SYNCING);
      }
    }
  }

  private static void updateHolders(ChainView view, LogEditor editor) {
    var storageIds = new HashSet<Long>();
    for (ReplicaView holder : view.replicas().values()) {
      long storageId = holder.getIdentity().storageId();
      NodeView node = holder.node();
      if (isNeeded(view, holder.getId())) {
        storageIds.add(storageId);
      } else if (node.isLost() ? view.isWhole() : isEmpty(view, holder)) {
        editor.removeHolder(holder.getId());
      } else {
        storageIds.add(storageId);
        if (isDueForDeletion(view, holder)) {
          editor.orderDeletion(storageId);
        }
      }
    }
    view.getChain().deletions().stream()
        .filter(storageId -> !storageIds.contains(storageId))
        .forEach(editor::withdrawDeletion);
  }

  private static boolean isNeeded(ChainView view, String nodeId) {
    return Stream.concat(
            view.getChain().learners().stream(),
            view.log().epochs().stream().flatMap(epoch -> epoch.members().stream()))
        .anyMatch(identity -> identity.nodeId().equals(nodeId));
  }

  private static boolean isEmpty(ChainView view, ReplicaView holder) {
    return holder.report() == null && holder.node().hasTable(view.version());
  }

  /** A diverged replica may hold the only copy of entries, so only an operator deletes it. */
  private static boolean isDueForDeletion(ChainView view, ReplicaView holder) {
    NodeView node = holder.node();
    long delayMs = node.node().draining() ? Timeouts.BALANCE_MS : Timeouts.DELETION_MS;
    return node.isLive()
        && Math.min(view.epochAgeMs(), node.uptimeMs()) >= delayMs
        && !holder.isDiverged()
        && view.log().move() == null
        && view.isWhole();
  }
}
