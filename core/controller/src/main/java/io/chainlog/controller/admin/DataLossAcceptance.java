package io.chainlog.controller.admin;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.OffsetRanges;
import io.chainlog.cluster.OffsetReservation;
import io.chainlog.cluster.ReplicaReport;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.AdminResponse;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.CoverageRule;
import io.chainlog.controller.planning.HeadClause;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.RecoveryPlanner;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.retention.ArchiveRules;
import io.chainlog.controller.state.Change;
import io.chainlog.controller.state.ClusterState;
import io.chainlog.controller.state.LogEditor;
import io.chainlog.controller.state.LogRecord;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans {@link AdminRequest.AcceptDataLoss}. A log whose end is known gives up only ranges. Any
 * other first resumes from its longest replica, whatever ranges that lacks, and continues after a
 * gap up to the end of its {@link OffsetReservation}.
 */
final class DataLossAcceptance {
  private DataLossAcceptance() {}

  static AdminOutcome acceptDataLoss(
      AdminRequest.AcceptDataLoss request,
      ClusterState state,
      ChainView view,
      Placement placement) {
    for (ReplicaView holder : view.replicas().values()) {
      if (holder.node().isJoining()) {
        throw AdminException.rejectState(
            "node %s has returned and may hold entries of log %s; see chainlog cluster status"
                .formatted(holder.getId(), view.log().formatName()));
      }
    }
    var recovery = new RecoveryPlanner(view);
    if (isRecoveringFromArchive(view) && view.topic().archive().isEnabled()) {
      throw AdminException.rejectState(
          "log %s is recovering its end from the archive; see chainlog cluster status"
              .formatted(view.log().formatName()));
    }
    if (isExtending(view)
        || (view.log().isFenced()
            && view.log().referencePosition() == null
            && !(recovery.evaluateAllReports() instanceof CoverageRule.Covered))) {
      return resumeFromLongestReplica(request, state, view, recovery, placement);
    }
    LostRanges lost = LostRanges.findLostRanges(view);
    if (lost.isEmpty()) {
      throw AdminException.rejectState(
          "log %s does not wait for data; if all its members are gone, declare them lost first"
              .formatted(view.log().formatName()));
    }

    RequestIdHolders.checkIdsAreImported(view, view.getRegisteredMembers().getFirst(), lost);
    checkLostEntryCount(request, view, lost);
    var effects =
        new ArrayList<>(
            DataLossEffects.listRangeEffects(view, view.getRegisteredMembers().getFirst(), lost));
    LogEditor editor = view.log().editLog();
    Change.Cause cause = null;
    if (!view.log().isFenced()) {
      // Only the new epoch's marker distinguishes a replica with gaps from one with the entries.
      boolean hasAbsentMember = view.countLiveMembers() < view.getChain().members().size();
      if (hasAbsentMember) {
        // An absent member must not sync that marker when it resumes.
        editor.fenceEpoch(view.baseEpoch());
      } else {
        editor.startEpoch(view.getChain().members(), view.baseEpoch());
      }
      String reason = "an operator accepted data loss: " + effects.getFirst();
      cause =
          new Change.Cause(
              hasAbsentMember ? Reconfiguration.Kind.FENCE : Reconfiguration.Kind.PLANNED,
              List.of(),
              hasAbsentMember
                  ? reason
                  : HeadClause.formatSuccession(view, view.getRegisteredMembers().getFirst())
                      + "; "
                      + reason);
    }
    LogRecord log =
        acceptRanges(editor, view, view.getRegisteredMembers().getFirst(), lost).buildLog();
    log = RequestIdHolders.recordAwaitedHolders(view.withLog(log), state.getClusterVersion());
    if (request.preview()) {
      effects.add("--yes requires" + formatLostEntriesFlag(lost) + ".");
    }
    return AdminOutcome.createResult(
        request.preview(), List.of(new Change.PutLog(log, cause)), effects);
  }

  static boolean isRecoveringFromArchive(ChainView view) {
    return isExtending(view) || (view.awaitsArchive() && view.log().referencePosition() != null);
  }

  /** Returns whether the reference has not yet extended its log to the end of the archive. */
  private static boolean isExtending(ChainView view) {
    LogPosition target = view.getChain().repairs().archivePosition();
    return target != null
        && view.getReplica(view.log().getMemberIdentities().getFirst())
            .getEndPosition()
            .isBefore(target);
  }

  private static LogEditor acceptRanges(
      LogEditor editor, ChainView view, ReplicaView reference, LostRanges lost) {
    boolean losesIds = view.topic().reservation() != null && !reference.canBeHead();
    if (losesIds) {
      ArchiveRules.selectUnservedRanges(view.topic(), view.log(), lost.idRanges())
          .forEach(editor::recordLostIds);
    }
    return editor.acceptLostRanges(
        lost.ranges(),
        lost.idRanges(),
        losesIds && !lost.ranges().isEmpty() ? lost.ranges().getLast().toOffset() : 0);
  }

  private static String formatLostEntriesFlag(LostRanges lost) {
    return lost.isEmpty() ? "" : " --lost-entries " + OffsetRanges.countEntries(lost.ranges());
  }

  /** A holder that is no member learns of a fence only with its next poll. */
  private static void checkLongerReplicasReported(ChainView view, @Nullable ReplicaView survivor) {
    ReplicaReport longest = survivor == null ? null : survivor.report();
    for (ReplicaView holder : view.replicas().values()) {
      ReplicaReport report = holder.report();
      if (holder.node().isLive()
          && !holder.isDiverged()
          && report != null
          && holder.findReport(view.getEpoch()) == null
          && report.durablePosition().offset() > 0
          && (longest == null || ReplicaReport.LENGTH_ORDER.compare(report, longest) > 0)) {
        throw AdminException.rejectState(
            "node %s has a longer replica of log %s, and has not confirmed epoch %d yet; repeat the preview, or stop that node to give its entries up"
                .formatted(holder.getId(), view.log().formatName(), view.getEpoch()));
      }
    }
  }

  private static AdminOutcome resumeFromLongestReplica(
      AdminRequest.AcceptDataLoss request,
      ClusterState state,
      ChainView view,
      RecoveryPlanner recovery,
      Placement placement) {
    ReplicaView survivor = recovery.findLongestReplica();
    checkLongerReplicasReported(view, survivor);
    LogPosition ownEnd = survivor == null ? LogPosition.ZERO : survivor.getEndPosition();
    long archivedOffset = ArchiveRules.findResumeOffset(view.topic(), view.log());
    boolean usesArchive = archivedOffset > ownEnd.offset();
    LogPosition position =
        usesArchive
            ? new LogPosition(ownEnd.epoch(), archivedOffset)
            : survivor == null ? LogPosition.ZERO : recovery.getPosition(survivor);
    OffsetReservation reservation = view.topic().reservation();
    long gapEndOffset = reservation == null ? 0 : reservation.endOffset();
    // The search of the archive replaces any of its entries that the survivor has differently.
    long unconfirmedOffset =
        survivor == null || survivor.report() == null || usesArchive
            ? UnconfirmedEntries.NO_OFFSET
            : Math.max(
                archivedOffset,
                UnconfirmedEntries.findFirstOffset(
                    state,
                    view,
                    survivor.getIdentity(),
                    survivor.report(),
                    /* areDisksCurrent= */ false));
    boolean hidesSuffix = gapEndOffset > 0 && unconfirmedOffset < ownEnd.offset();
    long resumeOffset =
        hidesSuffix ? Math.min(unconfirmedOffset, position.offset()) : position.offset();
    if (resumeOffset < request.minResumeOffset()) {
      throw AdminException.rejectState(
          "log %s would now resume at offset %d, %s; repeat the preview"
              .formatted(
                  view.log().formatName(),
                  resumeOffset,
                  request.minResumeOffset() == Long.MAX_VALUE
                      ? "and no resume offset was accepted"
                      : "below the accepted offset " + request.minResumeOffset()));
    }
    if (!request.preview() && view.log().lossPreviewEpoch() == 0) {
      throw AdminException.rejectState(
          "the controllers have no preview of this loss of log %s; run the preview first"
              .formatted(view.log().formatName()));
    }
    if (!request.preview() && view.log().hasRunSinceLossPreview()) {
      throw AdminException.rejectState(
          "log %s has run since the last preview, and may now lose more entries; repeat the preview"
              .formatted(view.log().formatName()));
    }
    // A replica of an older epoch can have a higher offset, from entries that never committed.
    if (!request.preview() && view.log().isBeforeLossPreview(position)) {
      throw AdminException.rejectState(
          "log %s would now resume at epoch %d, offset %d, before the position of the last preview; repeat the preview"
              .formatted(view.log().formatName(), position.epoch(), position.offset()));
    }
    // The last preview may be another operator's. A base revision does not identify one either:
    // earlier command lines read it just before they confirm.
    if (!request.preview() && request.previewRevision() == 0) {
      throw AdminException.rejectState(
          "a confirmation of the lost end of log %s requires preview_revision; repeat the preview with the command line of this release, and pass its --revision"
              .formatted(view.log().formatName()));
    }

    NodeIdentity identity =
        survivor == null ? findEmptyNode(view, placement) : survivor.getIdentity();
    LostRanges lost =
        survivor == null ? LostRanges.NONE : LostRanges.findLostRanges(view, survivor);
    // Only as the reference can the survivor import ids, so a second acceptance gives the ranges
    // up.
    if (survivor != null && RequestIdHolders.findHolder(view, survivor, lost) != null) {
      lost = LostRanges.NONE;
    }

    checkLostEntryCount(request, view, lost);
    var effects =
        new ArrayList<>(
            DataLossEffects.listEffects(
                view, identity.nodeId(), position, resumeOffset, gapEndOffset));
    LogEditor editor =
        view.log()
            .editLog()
            .resetToReplica(
                view.baseEpoch(),
                new ChainMember(identity, ChainMember.State.SYNCING),
                position,
                usesArchive ? position : ownEnd,
                gapEndOffset);
    // The snapshot still has the entries below the trim offset, also those in the gap.
    if (view.topic().config().isCompacted()) {
      editor.raiseTrimOffset(view.getChain().trimOffset());
    }
    if (usesArchive) {
      editor.extendFromArchive(archivedOffset);
      effects.add(
          "Node %s first recovers offsets %d to %d from the archive at %s."
              .formatted(
                  identity.nodeId(),
                  ownEnd.offset(),
                  archivedOffset - 1,
                  view.topic().archive().url()));
    }
    if (survivor != null) {
      if (hidesSuffix) {
        editor.hideSuffix(unconfirmedOffset);
        effects.add(
            UnconfirmedEntries.describeRange(
                view.log().formatName(), identity.nodeId(), unconfirmedOffset, ownEnd.offset()));
      } else if (unconfirmedOffset < ownEnd.offset()) {
        effects.addAll(DataLossEffects.listSuffixEffects(view, survivor));
      }
      effects.addAll(DataLossEffects.listRangeEffects(view, survivor, lost));
      acceptRanges(editor, view, survivor, lost);
    }
    LogRecord log =
        ArchiveRecovery.orderSearch(view.topic(), editor.buildLog(), view.getEpoch() + 1);
    log = RequestIdHolders.recordAwaitedHolders(view.withLog(log), state.getClusterVersion());
    if (view.topic().archive().isEnabled() && !usesArchive) {
      effects.add(ArchiveRecovery.describeSearch(view.topic(), log));
    }
    var cause =
        new Change.Cause(
            Reconfiguration.Kind.FENCE,
            List.of(),
            "an operator accepted data loss: " + effects.getFirst());
    if (request.preview()) {
      effects.add(
          "--yes requires --resume-offset %d%s."
              .formatted(resumeOffset, formatLostEntriesFlag(lost)));
      // The resume offset does not show how many entries follow it.
      LogRecord previewed = view.log().editLog().recordLossPreview(position).buildLog();
      return new AdminOutcome(
          previewed.equals(view.log()) ? List.of() : List.of(new Change.PutLog(previewed, null)),
          new AdminResponse.Result(false, effects));
    }
    // If the reference restarts before it has reached the archive's end, no recovery resumes below
    // it.
    long commitOffset =
        usesArchive ? archivedOffset : Math.min(resumeOffset, view.recordedCommitOffset());
    return AdminOutcome.createResult(
        false,
        List.of(
            new Change.PutLog(log, cause),
            new Change.ResetCommitOffset(view.getChain().logId(), commitOffset)),
        effects);
  }

  private static void checkLostEntryCount(
      AdminRequest.AcceptDataLoss request, ChainView view, LostRanges lost) {
    long entryCount = OffsetRanges.countEntries(lost.ranges());
    if (!request.preview() && entryCount > request.maxLostEntries()) {
      throw AdminException.rejectState(
          "log %s would give up %d entries inside the log, more than the accepted %d; repeat the preview and set --lost-entries"
              .formatted(view.log().formatName(), entryCount, request.maxLostEntries()));
    }
  }

  private static NodeIdentity findEmptyNode(ChainView view, Placement placement) {
    return placement.getNodes().stream()
        .filter(node -> node.isAvailable() && !view.replicas().containsKey(node.getId()))
        .map(NodeView::getIdentity)
        .findFirst()
        .orElseThrow(
            () ->
                AdminException.rejectState(
                    "log %s can resume only on a node that is up and has no replica of it; add a node, or delete a diverged replica as chainlog cluster status advises"
                        .formatted(view.log().formatName())));
  }
}
