package io.chainlog.controller.admin;

import io.chainlog.cluster.ChainMember;
import io.chainlog.cluster.LogPosition;
import io.chainlog.cluster.NodeIdentity;
import io.chainlog.cluster.admin.AdminRequest;
import io.chainlog.cluster.admin.Reconfiguration;
import io.chainlog.controller.planning.ChainView;
import io.chainlog.controller.planning.CoverageRule;
import io.chainlog.controller.planning.NodeView;
import io.chainlog.controller.planning.Placement;
import io.chainlog.controller.planning.RecoveryPlanner;
import io.chainlog.controller.planning.ReplicaView;
import io.chainlog.controller.state.Change;
import java.util.List;

/** Admin requests about one log. */
final class LogOperations {
  private LogOperations() {}

  static AdminOutcome trimLog(AdminRequest.TrimLog request, ChainView view) {
    AdminException.checkRange("offset", request.offset(), 0, Long.MAX_VALUE);
    String name = view.log().formatName();
    // The commit offset is up to one poll old, so a caller that has just appended may retry.
    if (request.offset() > view.getCommitOffset()) {
      throw AdminException.rejectArgument(
          "offset %d is past the commit offset %d of log %s"
              .formatted(request.offset(), view.getCommitOffset(), name));
    }
    long trimOffset = view.getChain().trimOffset();
    return AdminOutcome.createResult(
        request.preview(),
        new Change.PutLog(view.log().editLog().raiseTrimOffset(request.offset()).buildLog(), null),
        "Log %s loses up to %d entries below offset %d."
            .formatted(name, Math.max(0, request.offset() - trimOffset), request.offset()));
  }

  static AdminOutcome acceptDataLoss(
      AdminRequest.AcceptDataLoss request, ChainView view, Placement placement) {
    String name = view.log().formatName();
    var recovery = new RecoveryPlanner(view);
    LogPosition referencePosition = view.log().referencePosition();
    boolean isWaitingForData =
        view.log().isFenced()
            && (referencePosition == null
                ? !(recovery.evaluateAllReports() instanceof CoverageRule.Covered)
                : recovery.findHead(referencePosition) == null);
    if (!isWaitingForData) {
      throw AdminException.rejectState(
          "log %s does not wait for data; if all its members are gone, declare them lost first"
              .formatted(name));
    }
    // A reference that cannot copy what it lacks would leave a gap, so only a complete log helps.
    ReplicaView survivor = recovery.findLongestReplica(referencePosition != null);
    LogPosition position = survivor == null ? LogPosition.ZERO : recovery.getPosition(survivor);
    if (position.offset() < request.minResumeOffset()) {
      throw AdminException.rejectState(
          "log %s would now resume at offset %d, below the accepted offset %d; repeat the preview"
              .formatted(name, position.offset(), request.minResumeOffset()));
    }
    NodeIdentity identity =
        survivor == null ? findEmptyNode(view, placement) : survivor.getIdentity();
    List<String> effects = DataLossEffects.listEffects(view, identity.nodeId(), position);
    var reference = new ChainMember(identity, ChainMember.State.SYNCING);
    return AdminOutcome.createResult(
        request.preview(),
        List.of(
            new Change.PutLog(
                view.log().editLog().resetToReplica(reference, position).buildLog(),
                new Change.Cause(
                    Reconfiguration.Kind.FENCE,
                    List.of(),
                    "an operator accepted data loss: " + effects.getFirst())),
            new Change.ResetCommitOffset(
                view.getChain().logId(), Math.min(position.offset(), view.recordedCommitOffset()))),
        effects);
  }

  private static NodeIdentity findEmptyNode(ChainView view, Placement placement) {
    return placement.getNodes().stream()
        .filter(node -> node.isAvailable() && !view.replicas().containsKey(node.getId()))
        .map(NodeView::getIdentity)
        .findFirst()
        .orElseThrow(
            () ->
                AdminException.rejectState(
                    "log %s can resume only on a node that is up and has no replica of it; add a node"
                        .formatted(view.log().formatName())));
  }

  static AdminOutcome deleteReplica(AdminRequest.DeleteReplica request, ChainView view) {
    String name = view.log().formatName();
    ReplicaView replica = view.replicas().get(request.node());
    if (replica == null || !replica.isDiverged()) {
      throw AdminException.rejectState(
          "node '%s' reports no diverged replica of log %s".formatted(request.node(), name));
    }
    // An emptied member of an epoch would still count as a witness of that epoch.
    if (view.log().dependsOnStorage(replica.getIdentity())) {
      throw AdminException.rejectState(
          "log %s has had no active epoch without node %s; add a node that can replace it"
              .formatted(name, request.node()));
    }
    return AdminOutcome.createResult(
        request.preview(),
        new Change.PutLog(
            view.log().editLog().orderDeletion(replica.getIdentity().storageId()).buildLog(), null),
        "Node %s deletes its replica of log %s (%d bytes), with entries that no other replica has."
            .formatted(request.node(), name, replica.getStoredBytes()));
  }
}
